# Bug 2270: a restore shortened the retention

**Found by.** Independent testers, which are models.

**Symptom.** A restore applied the backup's `trivet.retention` of 0, and the table that was dropped to make room was released.

**Cause.** `RestorePlan` set every setting of the backup.

**Fix.** `ObjectEdit.RestoreSystemSetting` never lowers a retention or the history's size, also not below its default. It compares when the
entry applies, so a value that was raised during the restore stays. A notice names each kept setting.

**Test.** `RestoreTest.restoreNeverShortensARetention`. `BackupTest.rolesGrantsViewsAndLabelsAreRestored` expected 2 hours to replace 24 in
a cluster with a dropped table; it now restores 48 hours.

**Cost.** A new catalog edit. A lower value must be set again after a restore.
