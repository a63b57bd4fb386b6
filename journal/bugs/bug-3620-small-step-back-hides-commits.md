# Bug 3620: a small step back of all clocks hid later commits

**Found by** an independent tester (a model), with libfaketime. It is a remainder of [bug 2471](bug-2471-clock-far-ahead.md).

**Symptom.** After all clocks were set back by up to 10 s, `AS OF now()` omitted the following commits without an error.

**Cause.** `Transactions.checkClock` marked commit times only if they were over 10 s ahead, the largest accepted difference of two clocks.

**Fix.** It tolerates only the measured lead of the other coordinators, plus 0.1 s for drift. Each lead is relative to the local time of day at its sample,
so an old sample does not hide a step of both clocks. Before it marks, it samples all coordinators again, so a clock that is merely ahead causes no refusal.

**Test.** `ClockSkewTest.smallStepBackHidesNoCommit`, and `commitOfAClockThatIsSlightlyAheadRefusesNoRead` for the opposite case.

**Cost.** The statement that marks waits up to 1 s for a silent coordinator. A coordinator that has no sample of the one that is ahead refuses a read that would omit its commit.
A step within the measured difference plus 0.1 s stays unmarked, and a read is inexact by that much.
