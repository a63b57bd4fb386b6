# Bug 750: a bind mount conceals an absent disk

**Found by** the tester (a model) who tried to break the fixes of bugs 280 and 512. 259d100 has it too.

**Symptom.** Two workers took a load below their disks' mount points, and reads gave XX001 after the mount.

**Cause.** `MountTable` compares only mount points. That of a bind mount is the same with and without the disk.

**Fix.** [Disk identity](../disk-identity.md). The inode and creation time of the mounted directory differ without the disk.

**Test.** With an injected identity, a bind mount is `AbsentDiskTest.loadAvoidsWorkersWhoseOnlyDisksAreAbsent`.
