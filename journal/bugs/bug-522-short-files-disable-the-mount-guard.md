# Bug 522: short files disabled the guard against empty mount points

**Found by** the tester of the fix of bug 512 (a model).

**Symptom.** As in bug 512, on workers with three disks and several small tables.

**Cause.** The guard kept the disks that have a part of every incomplete file. A short file never had a part on each disk, so
none remained, and the worker used all.

**Fix.** It keeps the disks that have a part of any incomplete file.

**Cost.** None.

**Test.** `DiskFailureTest.loadsAvoidTheOnlyDiskWithoutAPartOfAnIncompleteFile`.

**Superseded** by [disk identity](../disk-identity.md), which replaces these fixes and their tests, and lists what remains.
