# Bug 750: a bind mount conceals an absent disk

**Found by** the tester (a model) who tried to break the fixes of bugs 280 and 512. 259d100 has it too.

**Symptom.** Two workers took a load below their disks' mount points, and reads gave XX001 after the mount.

**Cause.** `MountTable` compares only mount points. That of a bind mount is the same with and without the disk.

**Open.** No fix has been tried. Comparing each mount's root, the fourth field of `mountinfo`, might tell them apart.

**Test.** `AbsentDiskTest.loadAvoidsABindMountOfAnEmptyMountPoint` is an expected failure.
