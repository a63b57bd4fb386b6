# Bug 2020: a read of the past ignores its transaction's ALTER TABLE

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** After `DROP COLUMN` and `ADD COLUMN` in the same transaction, the manual's undo recipe stores values in the wrong columns.

**Cause.** `PastTables` returned the columns of the latest committed table.

**Fix.** It applies the transaction's added, dropped and renamed columns. If another transaction has also altered the table, it gives 40001, as the commit would.

**Test.** `UndoTest.pastRowsFollowUncommittedColumnChanges`.

**Cost.** None.
