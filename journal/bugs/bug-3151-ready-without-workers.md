# Bug 3151: a coordinator that no worker reached passed its readiness check

**Found by** an independent tester (a model).

**Symptom.** A coordinator moved to a port that the workers did not yet have. `/ready` was 200 for as long as that lasted, while each query of a table gave 57P03.

**Cause.** The other coordinators grant the lease, and the check did not consider workers.

**Fix.** A coordinator that lacks most workers asks the others, and `/ready` is 503 if one of them reaches a missing worker. If the workers are down for all,
it stays 200, so that an operator can connect. `system.nodes` still shows the coordinator as `ready`, which describes its copy of the catalog.

**Test.** `WebQuorumTest.coordinatorIsNotReadyWhileOnlyTheOthersReachTheWorkers`.

**Cost.** While most workers are missing, the check takes up to 2 s more.
