# Bug 2744: the old parts on a disk that is mounted after the start are never deleted

**Found by** an independent tester (a model).

**Symptom.** A worker starts while one of its two disks, 60% full, is unmounted. After the mount 24 s later it uses 47% more space until a restart, and the undo data is released.

**Cause.** Repair had replaced the incomplete files, and the worker had deleted them. It remembered for later deletion only the parts that it had once seen, and
recovery skips a deleted file.

**Fix.** `SectionStore` remembers the names of all parts that a deleted file of an earlier process could have, and deletes them on whichever disk they appear.

**Test.** `LiveDiskFailureTest.partsOfFilesThatWereDeletedWithoutTheirDiskAreDeletedAfterItsMount`, with a start without the disk.

**Cost.** One name in memory for each part that a short file of an earlier process never had, until the next start.
