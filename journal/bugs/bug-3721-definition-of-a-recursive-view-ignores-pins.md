# Bug 3721: the definition of a recursive view saw an added column

**Found by** an independent tester (a model), in a review of the fix of 3602.

**Symptom.** After `ADD COLUMN` on a table that a recursive CTE reads with `NATURAL JOIN`, `pg_get_viewdef` gave a text that returns 1 row. The view returned 3.

**Cause.** `ViewAnalyzer.isUnaffectedByAddedColumns` compared only the main plans, which omit the terms of recursive CTEs.

**Fix.** `ViewAnalyzer.bindsTo` compares those terms for both of its callers.

**Test.** `AlterTableTest.definitionOfARecursiveViewOmitsAnAddedColumn`.

**Cost.** None.
