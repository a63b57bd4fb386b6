# Bug 2440: one read-only disk of two releases the undo data

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** All disks are 70% full, and one is read-only during one `INSERT`. The leader releases the retained data of the cluster.

**Cause.** For 30 s after a failed write, the inventory omitted that disk's free space, but not its table data.

**Fix.** That of [2123](bug-2123-failed-disk-releases-undo-data.md): both figures come from the same disks.

**Test.** `LiveDiskFailureTest.unwritableDiskReleasesNoRetainedRows`.

**Cost.** None of its own.
