# Bug 2262: `progress` is too high

**Open.** It affects no answer.

**Found by** an independent tester (a model), on the web page of ded4da57.

**Symptom.** A self-join with a costly residual condition showed 84% after a tenth of its time. An `UPDATE` of 1.2 million rows showed 100% for half of its time.

**Cause,** from reading. Progress counts the values that the plan's operators read and emit. Pairs that a join compares and rejects are not among them, nor is the seal of the written rows.

**Test.** `OpenBugTest.progressOfAnUpdateCoversItsWrites` is an expected failure. The join has none, because its claim is about time.
