# Bug 2444: the parts of deleted files remain on a disk that was absent

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** A disk is unmounted, repair replaces its files, and it is mounted again. Its parts stay until the worker restarts.

**Cause.** Deleting a name below the empty mount point succeeded, and the store forgot the file.

**Fix.** `SectionStore` remembers each part that was absent at its deletion, and deletes it when the periodic listing shows it.

**Test.** `LiveDiskFailureTest.partsOfFilesThatWereDeletedWithoutTheirDiskAreDeletedAfterItsMount`.

**Cost.** One `stat` for each deleted part. The names of a disk that never returns stay in memory until the restart.
