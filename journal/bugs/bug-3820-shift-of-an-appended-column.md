# Bug 3820: a shift of an appended column was no conflict

**Found by** an independent tester (a model), as the remainder of bug 3603.

**Symptom.** A transaction queried `s`, another added `b`, and the first ran `INSERT INTO t TABLE s`. After `DROP b, ADD c`, the same `INSERT` stored `c` in `t.b`.

**Cause.** `ShiftedColumns` compared only with the columns of the first query.

**Fix.** Each query records the columns that were appended since.

**Test.** `ConcurrentDefinitionTest.refusesALoadAfterAShiftOfAnAppendedColumn` fails without the fix.

**Cost.** One more comparison of column names for each relation that a query names.
