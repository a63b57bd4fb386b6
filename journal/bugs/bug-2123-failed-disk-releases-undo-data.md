# Bug 2123: one failed disk releases the undo data of all workers

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** The disk of one running worker is detached. Within seconds the healthy workers delete their retained files, and `UNDROP` gives 42P01.
One read-only disk of two, both 70% full, had the same effect ([2440](bug-2440-read-only-disk-releases-undo-data.md)).

**Cause.** The inventory reported 0 free bytes for a disk that could not tell, and none for one with a failed write, but counted the table
data of all disks. `ReleasePlan` took the quotient for a shortage.

**Fix.** The inventory has a `TableSpace`, in which free space and table data come from the same disks: those that take new files, answer
`statfs`, and are on their accepted file system. Without such a disk there is no shortage. `SpaceGuard` uses it too.
The other readers of `freeBytes` only size or postpone a write, so 0 is safe for them.

**Test.** `LiveDiskFailureTest.detachedDiskReleasesNoRetainedRows`.

**Cost.** A field in the inventory message, and a check of each disk's file system for each inventory.
