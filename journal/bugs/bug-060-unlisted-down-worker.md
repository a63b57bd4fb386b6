# Bug 60: a down worker vanished from monitoring

**Found by** the operator tester (a model).

**Symptom.** After a coordinator's restart, all listed nodes were `ready`.

**Cause.** Only workers that had sent a heartbeat were listed.

**Fix.** `KnownWorkers` adds, as `down`, each worker of the placement or of a replica map. `ResizeClient.isBalanced`
therefore sees a retiring worker that is down. The port, memory and rates of such a worker are 0.

**Test.** `MembershipTest.downWorkerIsListedAfterItsCoordinatorRestarts`. It fails without the fix, and the reproduction
script passes with it.
