# Bug 2122: a restore forgot the labels of dropped tables

**Found by.** Independent testers, which are models.

**Symptom.** A job that loads a staging table and drops it ran twice after a restore, and duplicated its rows.

**Cause.** `RestorePlan` kept only the labels of restored tables, also in a full restore.

**Fix.** A full restore commits every label of the manifest.

**Test.** `RestoreTest.restoresTheLabelsOfDroppedTables`.

**Cost.** None.
