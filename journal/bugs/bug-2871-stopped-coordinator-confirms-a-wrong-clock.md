# Bug 2871: a stopped coordinator confirms a wrong clock

**Found by** an independent tester (a model), with libfaketime, as a gap in the fix of [bug 2471](bug-2471-clock-far-ahead.md).

**Symptom.** One coordinator is 60 days ahead, and is stopped. Later a second one steps 40 days ahead. It commits, and expires the history and the undo data, while the correct one refuses.

**Cause.** `ClockGuard` kept the stopped coordinator's sample, so the second clock lay between two references.

**Fix.** After a failed call, a sample that contradicts the local clock is discarded, unless it is the last one.

**Test.** `ClockSkewTest.stoppedCoordinatorConfirmsNoWrongClock`.

**Cost.** In that case both running coordinators refuse commits until the clock is corrected.
