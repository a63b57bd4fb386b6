# Bug 240: the coordinator wrote into a load that workers had begun

**Found by** the review (a model), as a lead from reading. A test then reproduced it.

**Symptom.** After a worker's failure, `CREATE TABLE AS ... LIMIT` failed with "the worker staged 2582 rows ... but the writers
sent 1291". The seal's row count kept the duplicates from being committed.

**Cause.** Workers write a result only if the plan leaves no limit to the coordinator. If their write failed, and the next
plan did leave one, the coordinator added the whole result to the same load.

**Fix.** `AttemptRunner.deliverResult` discards the workers' load before it fetches a result, and the coordinator writes to a
new one. That costs nothing without a fault.

**Test.** `QueryRestartTest.rowsOfAFailedWorkerWriteAreDiscardedBeforeTheCoordinatorWrites`.
