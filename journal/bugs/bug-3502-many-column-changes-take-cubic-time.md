# Bug 3502: an `ALTER TABLE` with many actions took cubic time

**Found by** an independent tester (a model).

**Symptom.** One statement with 300 `ADD COLUMN` took 47 s on a table of 1,000 rows, and 98 s if a view read it.

**Cause.** Each action was staged separately. A staging applies all of the transaction's earlier changes again, and each of those encodes the table's sample.

**Fix.** `TableAlteration` stages a statement's changes together. The case with the view takes 3 s. Hundreds of separate statements in one transaction
still apply their predecessors again.

**Test.** `AlterTableTest.addsHundredsOfColumnsInOneStatement`.

**Cost.** None.
