# Bug 301: DDL was acknowledged without its record on two workers

**Found by** a model-labelled review, as a lead without a script.

**Symptom.** With two slow workers, a commit without loads returned although fewer than two workers could reveal a
catalog that lost it.

**Cause.** `CommitRecorder` asked three workers, and stopped waiting after 2 s.

**Fix.** It then asks all workers that are up, and waits until two have answered or the rest have failed.

**Cost.** If fewer than two workers respond, DDL waits until the others are declared failed. With fewer than two up it
is still acknowledged, so that workers need not run for DDL. The leader records it when they return.

**Test.** `PartialFailureTest.definitionIsRecordedOnTwoWorkersAlthoughTheFirstOnesAreSlow`. It fails without the fix.

`CoordinatorRollbackTest.lostDefinitionIsNoticedAlthoughNoWorkerRan` shows the remaining case, as an expected failure.
