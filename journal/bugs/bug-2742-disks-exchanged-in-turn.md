# Bug 2742: of two disks that exchange directories in turn, the second is refused

**Found by** an independent tester (a model), in the fix of [bug 2664](bug-2664-exchanged-disks-fill-up.md).

**Symptom.** A worker's two disks are mounted at each other's directories, a few seconds apart. The second stays refused, also after a restart.

**Cause.** The catalog has one record for each directory. The first disk's new record replaced that of the second, whose id was then unknown.

**Fix.** The directory that a disk leaves records the id of the disk that it displaces. It keeps its own file system, so its mount point stays refused.
A directory that the new mount covers is still forgotten, because the mount would hide what it stores later.

**Test.** `ExchangedDisksTest.disksAreAcceptedIfTheyExchangeDirectoriesOneAfterTheOther`.

**Limit.** If the catalog's update fails just after the first disk has stored its new id, the second needs `trivet format --keep-data`.
