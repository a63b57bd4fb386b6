# Bug 2721: the history showed a delivered COPY TO as failed

**Found by** an independent tester (a model), in the fix of bug 2266. No release has the bug.

**Symptom.** `CREATE TEMP TABLE x (a int); COPY secret TO STDOUT; ROLLBACK` delivered all rows, but the `COPY` had 25P02 and no rows.

**Cause.** Once an implicit transaction had written, every statement without a result set got its outcome.

**Fix.** Only a statement that has itself begun a write waits for the outcome.

**Test.** `HistoryFiguresTest.rollbackLeavesTheRowsOfADeliveredCopy`.
