# Bug 3621: a cluster that started rarely released no rows

**Found by** an independent tester (a model), with libfaketime. The fix of [bug 2471](bug-2471-clock-far-ahead.md) caused it, and no release has it.

**Symptom.** A cluster that ran briefly once a week still had a dropped table after four weeks, with a retention of 24 hours.

**Cause.** In `ClockAnomalies.sumUnobservedGaps`, no gap of over one period aged an earlier gap, so only the running time counted.

**Fix.** Only the last such gap is exempt. Rows outlast two long stops, and are released after the third.

**Test.** `ClockAnomaliesTest.onlyTheLastTwoStopsOfOverOnePeriodDelayTheExpiry`.

**Cost.** Three consecutive starts, each with clocks over a period further ahead, look the same and release the rows too.
