# Bug 8: a labeled retry erased a column

**Found by** the history and storage testers (models).

**Symptom.** A retry of `DROP COLUMN c, ADD COLUMN c; INSERT` skipped its load and made the acknowledged values NULL.

**Cause.** `CatalogEditor` did not count `DropColumn` as destroying data.

**Fix.** It does so if the table has rows, and the commit fails with 42710. The rule applies only to entries with a
`VerifyLabel` change, so that an older log replays with its original outcomes. The other changes (renames, added
columns, views, users) destroy no rows.

**Test.** `LoadLabelTest.refusesASkippedLoadWithDropColumn` fails without the fix. The script passes.
