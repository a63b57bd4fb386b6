# Bug 3720: `DROP COLUMN` overwrote a concurrent replacement of a view

**Found by** an independent tester (a model), in a review of the fix of 3602. No release has it.

**Symptom.** A transaction dropped a column for which a view lists an alias, while another one replaced the view so that it no longer read the table.
Both committed. The view had the old text with the new dependencies, and failed or returned another column.

**Cause.** Only `KnownDependents` guarded `SetQueryText`. It checks the views that depend on the table at the commit, and the replacement was not among them.

**Fix.** `TableAlteration.dropColumn` requires that each view whose text it edits is unchanged.

**Test.** `AlterTableTest.removingAColumnAliasFailsAfterAConcurrentReplacementOfTheView`.

**Cost.** The drop also gives 40001 after a concurrent rename or drop of such a view.
