# Bug 201: a draining coordinator was `ready`

**Found by** a tester (a model), as a lead from reading the code.

**Cause.** Its status ignored the drain, so for up to 20 s after SIGTERM a rolling restart could take the old process
for the new one.

**Fix.** Its state is `draining`, in `system.nodes` and `cluster status`. There is no cost.

**Test.** `CoordinatorStateTest.drainingCoordinatorIsNotReady`.
