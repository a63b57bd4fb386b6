# Bug 2121: a restore took the older of two overlapping backups

**Found by.** Independent testers, which are models.

**Symptom.** Two overlapping backups succeeded, and half of the restores lacked the rows of the later one.

**Cause.** Both got the same sequence number, and a random UUID decided. The number was also read after the snapshot, so a delayed backup
could get a higher one for an older snapshot.

**Fix.** The number is read before the snapshot, and the UUID is of version 7, with the snapshot's commit time. If the last name has a
random UUID, the restore compares the times in the manifests of the last two numbers. Ordering all backups by time alone would fail when
another cluster, or a restored catalog after a clock error, continues a location. An old backup that stalled between its snapshot and its
listing while two others ran in turn is still taken for the newest.

**Test.** `RestoreTest.restoresTheNewestSnapshotOfOverlappingBackups`.

**Cost.** A restore of an old backup reads at least two manifests.
