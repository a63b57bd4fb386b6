# Bug 432: `cluster add-workers` failed while a node was down

**Found by** a tester (a model), as a lead without a script.

**Symptom.** It reported that the stopped node had exited, so it could not add a replacement for a dead worker.

**Cause.** It waited for every node of the profile.

**Fix.** It waits for SQL and for the new workers.

**Test.** `ClusterCommandTest.aNewWorkerTakesDataAndRetiresAgain`.
