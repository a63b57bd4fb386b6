# Bug 2470: a late reply ends a write's wait for space

**Found by** a model, in one run of `RetentionTest.loadsReleaseTheOldestTablesInsteadOfFillingTheDisk` on an overloaded host.

**Symptom.** A load fails on a full disk, although the leader could release retained files.

**Cause.** `SpaceGuard` took a report without a reply in 2 s for "nothing can be released", and then let writes pass for nine times its wait.
That this happened in the failed run is inferred from the times in its log.

**Fix.** An unanswered report continues the wait, up to its limit of 10 s.

**Test.** `EarlyReleaseTest.writeAwaitsALateReplyToItsReportOfLowSpace`.

**Cost.** With a nearly full disk and a frozen coordinator, a write waits 10 s instead of 2 s, and five times less often.
