# Bug 2120: a backup of many columns could not be restored

**Found by.** Independent testers, which are models.

**Symptom.** A backup of 400 tables of 50 columns succeeded. Each restore read all rows, and then failed with 54000.

**Cause.** A restore was one catalog entry, of at most 32 MiB, and each column has over 1 KB of statistics.

**Fix.** A transaction with a restore commits in parts of 2 MiB (`MultipartCommit`). `CatalogImage` keeps the parts outside the catalog, and
applies all with the last one. A hidden running load owns them, so the leader's abort of a dead coordinator's loads also discards them, and
no timeout is needed. Old backups restore unchanged. Smaller statistics would only have moved the limit. Each load of a restore also applied
all earlier staged changes again, which was cubic in the tables; it now reads only the placement.

**Test.** `RestoreTest.restoresMoreLabelsThanOneCatalogEntryHolds`, and the two tests of parts in `CatalogImageTest`.

**Cost.** Entries and snapshots have a new component. A restore commits two more entries, and one for each 2 MiB.
