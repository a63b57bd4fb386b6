# Bug 2126: a backup reused a damaged file

**Found by.** Independent testers, which are models.

**Symptom.** After one byte of the location changed, every later backup succeeded and none restored. This is also known fault K1 (2301).

**Cause.** Reuse compared only sizes. It also skipped the sync of the file's directory, which a writer that died after its rename had not
done.

**Fix.** `SectionObject.isStoredIntact` compares the header and the index, and verifies every block. A file that differs or cannot be read
is copied again, which repairs the earlier backups too. A reused file's directory is synced.

**Test.** `RestoreTest.backupReplacesDamagedFiles`. No test shows the sync, which needs a power loss of the shared directory.

**Cost.** A repeated backup reads all reused bytes from the location; it read none before. It still reads no rows from the workers' disks.
