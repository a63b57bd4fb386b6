# Bug 3500: an `INSERT` did not conflict with a swap of the table that it had queried

**Found by** an independent tester (a model).

**Symptom.** Under `READ COMMITTED`, `SELECT max(id) FROM t`, a concurrent swap of `t` for a table with more rows, and `INSERT INTO t` stored a key twice.
In PostgreSQL the swap waits for the query's lock.

**Cause.** Unlike `DELETE` and `UPDATE`, a load did not require that its table's name denotes the relation of the first query.

**Fix.** `ReadSet.requireLoadTarget` requires it. A concurrent `INSERT` or a swap of schemas can still repeat a key. PostgreSQL's lock blocks neither,
and [keys are not enforced](../../docs/tables.md).

**Test.** One case of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** Such a transaction gives 40001.
