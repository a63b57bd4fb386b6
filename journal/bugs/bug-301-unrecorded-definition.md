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

**At `statement_timeout`** the recording goes on without the statement
(`PartialFailureTest.canceledWaitDoesNotEndTheRecordingOfADefinition`).

**What remained.** If no worker recorded the DDL, or the only one was down at the restart, a rollback of two coordinators'
disks lost it unnoticed. This entry claimed that only refusing DDL without two workers could avoid that. It overlooked the
third coordinator: see [the third witness](../third-witness.md).

**Open with a single coordinator.** DDL that it acknowledged while no worker ran has one copy. After a rollback of that disk, every file is
as if the DDL had never been sent, so no check can notice.

*Proof.* In run A, the workers stop, the coordinator's disk is copied, DDL is acknowledged, and the coordinator restarts on the copy. In run B, it crashes at the moment of
the copy and restarts. No worker got a message in between, so all disks are equal, and so is all that follows. B is one ordinary crash, after which SQL must work; so it works in A.
No earlier mark helps, because B has it too. The only other choice is not to acknowledge: 08007 for all DDL of a single coordinator while no worker can store a record. That was not
built. It would fail `CREATE USER` before the workers start and `DROP TABLE` on full disks, and save no definition, whose only copy the operator has replaced.

A second look found no other witness. The client has the acknowledgment, but the PostgreSQL protocol carries no version back. A record outside the data directory
is rolled back with a restored machine. The lock file's identity (`PredecessorRecord`) tells a copy from the original directory, but not whether the copy is
current, and every restore or reboot would raise it.

`CoordinatorRollbackTest.singleCoordinatorNoticesALostDefinitionThatNoWorkerRecorded` is the expected failure.
