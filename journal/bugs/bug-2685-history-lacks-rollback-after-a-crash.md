# Bug 2685: after a crash, the history had DDL without its COMMIT or ROLLBACK

**Found by** an independent tester, which is a model. The fix of bug 2305 caused it.

**Symptom.** After `BEGIN`, `DROP TABLE sales`, `ROLLBACK` and a coordinator's crash, the history had a finished `DROP TABLE` and
neither of the other rows. That is also the trace of a committed drop, but the table existed. Only the history was affected.

**Cause.** `HistoryJournal` got only the statements that call `QueryRecord.markAudited`. The start and end of their transaction stayed
in memory until the next batch.

**Fix.** The first DDL statement or grant of a block journals its `BEGIN` before its own row, unless a batch has stored that
(`BlockHistory`). The statement that ends the block is journaled too, whether it succeeds or fails, and so is DDL that gives 08007.
These rows also join the audit series, which the size limit spares. The exception is a `BEGIN` that a batch has already stored.

The same trace needed no crash: in `DROP TABLE sales; BEGIN` and a later `ROLLBACK`, the `BEGIN` recorded the drop as finished, before
itself. Such a statement now gets the outcome of the block.

**Test.** `AuditDurabilityTest.blockOfDdlSurvivesAPowerLoss` and `ddlBeforeTheBeginOfItsTransactionGetsItsOutcome`.

**Cost.** Four more syncs on the coordinator for each block with DDL.
