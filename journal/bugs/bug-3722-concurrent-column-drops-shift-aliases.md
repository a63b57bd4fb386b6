# Bug 3722: concurrent column drops shifted a view's aliases

**Found by** an independent tester (a model), in a review of the fix of 3602. Release ded4da57 gives 40001.

**Symptom.** Two transactions each dropped an unused column, of `t` and of `u`, and both committed.
A view over `(t CROSS JOIN u) j (p, q, r)` then failed with 42P10 or 42703, or returned a column of an outer query.

**Cause.** Aliases apply by position. Each drop was checked against the other table's old columns, and neither changed the view, so there was no conflict.

**Fix.** If a view that `DROP COLUMN` keeps has a list of column aliases, the drop requires all of the view's relations, as `RENAME COLUMN` does.
This also covers aliases of a subquery with `SELECT *`.

**Test.** `AlterTableTest.concurrentDropsConflictIfColumnAliasesSpanBothTables`.

**Cost.** The drop gives 40001 after any concurrent `ALTER TABLE` of another table of such a view, also if the list covers only one table.
