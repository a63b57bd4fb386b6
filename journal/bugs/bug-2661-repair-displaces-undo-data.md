# Bug 2661: repair onto a worker's remaining disk releases the undo data

**Found by** an independent tester (a model), in the fix of [bug 2123](bug-2123-failed-disk-releases-undo-data.md). ded4da57 releases the data too.

**Symptom.** All disks are half full, and one of a worker's two is unmounted for 30 s. `UNDROP` then gives 42P01.

**Cause.** Repair copies all of the worker's sections to its remaining disk, and fills it. `ReleasePlan` took that for a shortage.

**Fix.** A worker that lacks a disk causes no release, and its `SpaceGuard` waits for none.

**Test.** `ReleasePlanTest.fullWorkerCausesAReleaseOnlyIfItHasAllDisks`.

**Cost.** Such a worker can stay full, and its repair incomplete, until the disk is mounted or replaced, the retained data expires, or
`trivet.retention` is lowered. Other workers that run short of space, also as its substitutes, still cause a release ([bug 2560](bug-2560-substitutes-displace-undo-data.md)).
