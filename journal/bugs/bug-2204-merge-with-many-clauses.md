# Bug 2204: a MERGE with many clauses ignored timeouts

**Found by** an independent tester (a model).

**Symptom.** A `MERGE` with 200,000 `WHEN` clauses used a core for minutes, despite a timeout and a cancel request.

**Cause.** The parser scanned all earlier clauses for each one. The binder also kept a value for each clause and column without a
charge or a checkpoint, and bound a long default again for each clause.

**Fix.** The parser remembers which kinds of clause have ended. `MergeBinder` charges each clause, has checkpoints, and binds a
default once.

The same review covered the plan in the query history, which printed an expression whole before it cut the text. A long parameter
with many uses could exhaust the heap there. `ExpressionPrinter` now stops after 1,000 characters.

**Tests.** `CatalogLimitTest.grantsAndMergeClausesAreChargedToTheSession` and `ExpressionPrinterLimitTest`.

**Cost.** None.
