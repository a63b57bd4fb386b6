# Bug 185: a later use set a parameter's type

**Found by** a tester of these fixes (a model).

**Symptom.** `DELETE ... WHERE t BETWEEN $1 AND $1::date + 1` read the parameter as a date, and deleted too many rows.

**Cause.** `BETWEEN`, `CASE` and aggregates bound their parts in another order than PostgreSQL, so the check of bug 143
saw no conflict.

**Fix.** They use PostgreSQL's order. So does `$1 IN (1, 2.5, column)`, which that check had wrongly refused.

**Test.** `PreparedStatementTest.takesAParameterTypeFromItsFirstUse` fails without the fix. The script passes.
