# Bug 3003: a resumed coordinator used its stopped clock

**Found by** an independent tester (a model), with a library that stops both clocks, as a gap in the fix of [bug 2471](bug-2471-clock-far-ahead.md).

**Symptom.** A `DELETE` that waited for a paused coordinator got a time from before it was sent, so `AS OF` that time returned no rows. `AS OF now()` omitted an acknowledged commit.

**Cause.** `ClockGuard`'s samples advance with the local monotonic clock, so they confirmed the stopped clock until the next ones arrived.

**Fix.** Each check waits for a sample that began after it. If no reference answers within the failure timeout, or none runs, the earlier samples decide.

**Test.** `ClockSkewTest.firstCommitAfterAPauseOfBothClocksIsRefused`.

**Cost.** One round trip to the fastest reference for each commit, read of the past and `/ready`.
