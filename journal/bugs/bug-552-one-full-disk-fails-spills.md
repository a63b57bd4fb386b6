# Bug 552: one full disk of two failed spills and loads

**Found by** a tester of the fixes (a model).

**Symptom.** With the second disk of both workers full, spilling joins and large loads failed with 53100 each time, although the first disks had
gigabytes free.

**Cause.** `TemporarySpace` chose disks without regard to their free space.

**Fix.** Temporary files avoid a disk with under 64 MiB free while another has more.

**Limit.** If another writer takes those 64 MiB between two checks, the attempt fails, and the query restarts.

**Cost.** A worker with several disks reads their free space after every 4 MiB or 100 ms of spilling.

**Test.** `TemporarySpaceTest.runsAvoidANearlyFullDisk`. A disk that is only nearly full also needs the fix of
[bug 553](bug-553-failed-append-hides-staged-rows.md).
