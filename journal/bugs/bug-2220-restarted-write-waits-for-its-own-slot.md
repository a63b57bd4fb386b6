# Bug 2220: a restarted write waits for its own admission slot

**Found by** an independent tester, which is a model.

**Symptom.** With `trivet.max_running_queries = 1`, an `INSERT ... SELECT` hung until its timeout after a worker was killed, if its transaction had
deleted rows of a table from which another transaction deleted meanwhile.

**Cause.** The query restarts its load while it holds its slot. `Transaction.restartLoad` opened a snapshot with the conflict check of row changes, which
runs a further query of the same user.

**Fix.** A restart reads only the committed placement. The next statement and the commit still check the row changes.

**Test.** `WriteAvailabilityTest.restartedWriteNeedsNoSecondAdmission`.

**Cost.** None.
