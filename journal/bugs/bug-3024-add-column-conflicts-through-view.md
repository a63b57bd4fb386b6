# Bug 3024: changes of two tables conflicted if a view joined them

**Found by** an independent tester (a model). ded4da57 has this too.

**Symptom.** `ADD COLUMN` of one table and DDL of another gave 40001. 25 of 61 emulated dbt runs on four threads failed.

**Cause.** To hide a new column from a view, the statement stored the whole view again. That required all of its tables, and counted as a replacement.

**Fix.** The edits `PinColumns` and `RemovePinnedColumn` change the latest version of each view. `View.hasSameQuery` accepts a new or lower count, which only
those edits produce. The emulation then failed in 0 of 46 runs.

**Test.** `ConcurrentDefinitionTest.altersTwoTablesOfOneViewConcurrently`. `MaterializedViewTest.transactionsConflictOrRepeatSafely` expected this conflict, which kept
one edit from overwriting the other. It now checks that the view sees neither new column.

**Cost.** Two new edits in catalog format 7.
