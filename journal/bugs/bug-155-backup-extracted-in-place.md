# Bug 155: a backup extracted over newer files did not start, and named no remedy

**Found by** the operator tester (a model).

**Symptom.** Every coordinator reported a corrupt catalog, with an `IllegalStateException` of Ratis.

**Cause.** The backup's open log segment lay beside its closed successor. The manual did not say to empty the
directories.

**Fix.** The error names the indexes that do not adjoin, and says to empty the data directories first. So does the
manual. The coordinator does not choose between the two logs, because it cannot tell which one the operator means.

**Test.** `MemberStorageTest.backupOverNewerFilesIsRefusedWithItsRemedy`. The tester's script passes now.
