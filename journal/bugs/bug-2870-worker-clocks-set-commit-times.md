# Bug 2870: the workers' clocks set a single coordinator's commit times

**Found by** an independent tester (a model), with libfaketime. The fix of [bug 2471](bug-2471-clock-far-ahead.md) caused it, and no release has it.

**Symptom.** The only coordinator has the right time, and its workers' host is 30 days ahead for 8 s. Afterwards `AS OF now()` omits all later commits.

**Cause.** A coordinator that disagreed with its references gave entries outside transactions their median time, also if that was later than its own. Commit times never decrease.

**Fix.** Such an entry gets the earlier of the two times.

**Test.** `ClockSkewTest.workersWithClocksFarAheadSetNoCommitTime`.

**Cost.** None.
