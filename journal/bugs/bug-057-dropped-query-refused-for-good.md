# Bug 57: a worker refused every restart of a query that it had dropped

**Found by** the history tester (a model).

**Symptom.** After a partition of a worker, or a pause of the coordinator, of 45 s, the query failed with 08006.

**Cause.** A worker that cannot reach a query's coordinator frees the query. It remembered the query as ended, like one
that its coordinator ends, and restarts keep the query's identifier.

**Fix.** Such a worker remembers only the attempts that it has dropped, and accepts new ones. Forgetting the query altogether
would be wrong: a late block would begin a new mirror without the earlier blocks.

**Cost.** None.

**Test.** `QueryRestartTest.workerThatDroppedAQueryRunsItsNextAttempt`. Both scripts pass.
