# Bug 2127: a row near the size limit failed the restore

**Found by.** Independent testers, which are models.

**Symptom.** A table with one row just below 4 MiB could be backed up, but each restore failed with 54000.

**Cause.** The restore writes the row with its label id and the added columns, and `LoadWriter` applied the limit for new rows to that.

**Fix.** `LoadWriter.createForStoredRows` accepts a stored row of any size, as a compaction does.

**Test.** `RestoreTest.restoresARowThatAddedColumnsHaveWidenedBeyondTheLimit`.

**Cost.** None.
