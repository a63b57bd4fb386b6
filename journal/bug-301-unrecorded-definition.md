# Bug 301: DDL was acknowledged without its record on two workers

**Found by** a model-labelled review, as a lead without a script.

**Symptom.** With two slow workers, a commit without loads returned although fewer than two workers could reveal a
catalog that lost it.

**Cause.** `CommitRecorder` asked three workers, and stopped waiting after 2 s.

**Fix.** It then asks all workers that are up, and waits until two have answered or the rest have failed.

**Cost.** If fewer than two workers respond, DDL waits until the others are declared failed. With fewer than two up it
is still acknowledged, so that workers need not run for DDL. The leader records it when they return.

**Test.** `PartialFailureTest.definitionIsRecordedOnTwoWorkersAlthoughTheFirstOnesAreSlow`. It fails without the fix.

**With one worker up,** a further entry now marks in the history that the commit has a single record. A catalog that
lacks the mark refuses reads and commits for that one worker (`CoordinatorRollbackTest.lostDefinitionIsNoticedAlthoughOnlyOneWorkerRan`).

**At `statement_timeout`** a statement whose entry has committed still succeeds, but the recording now goes on without it
(`PartialFailureTest.canceledWaitDoesNotEndTheRecordingOfADefinition`).

**What remains.** If no worker recorded the DDL, or the only one is down at the restart, a rollback of two coordinators'
disks loses it unnoticed. No check can find that: every running node then has exactly the files that it would have if the
statement had never been sent. Only refusing the DDL would avoid it. One dead worker of two, or full disks, would then
block `DROP USER` and `DROP TABLE`, which breaks a promise about one fault for the sake of two faults that the
guarantees exclude. `CoordinatorRollbackTest.lostDefinitionIsNoticedAlthoughNoWorkerRan` is an expected failure.
