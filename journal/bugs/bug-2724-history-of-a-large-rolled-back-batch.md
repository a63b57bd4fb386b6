# Bug 2724: rolled-back writes of a large batch were finished in the history

**Found by** an independent tester (a model), as a gap in the fix of bug 2266.

**Symptom.** An `executemany` of 401 rows in autocommit failed at the last and stored nothing. The history had 144 finished `INSERT`s, and no `ROLLBACK`.

**Cause.** `UncommittedRecords` held only the last 256 writes until the end of their transaction.

**Fix.** Older writes wait as entries without their plans, in up to 8 MB of the session's memory. DDL always waits. Some bound is needed, because
the history's buffer takes all of them at once. Writes beyond it keep their own outcome, as in a block, and a rollback then adds a row `ROLLBACK`
with their count. [Bug 3124](bug-3124-rolled-back-batch-beyond-memory.md) replaced that bound.

**Test.** `HistoryFiguresTest.rollbackOfManyWritesShowsInTheHistory`.
