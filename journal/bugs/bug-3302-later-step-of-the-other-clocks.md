# Bug 3302: a later step of the other clocks released retained rows

**Found by** an independent tester (a model). It is a remainder of [bug 2471](bug-2471-clock-far-ahead.md).

**Symptom.** The leader's clock stepped 100 days ahead, and the others followed more than `trivet.retention` later. A table that had just been dropped was released.

**Cause.** `ClockSteps` recorded the local clock, but the release uses the median.

**Fix.** It records the time that the release uses.

**Test.** `ClockSkewTest.stepOfTheOtherClocksCountsFromItsOwnTime`.

**Cost.** None.
