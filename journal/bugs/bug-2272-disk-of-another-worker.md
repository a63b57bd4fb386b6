# Bug 2272: a running worker accepts another worker's disk

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** The disk of a stopped worker is mounted at a running worker's directory. That worker writes to it, and afterwards refuses its own disk.

**Cause.** Only the start compared `node.toml`. Recovery of late mounts could also list the other worker's files, and the leader then delete them as surplus.

**Fix.** `OwnerFile` checks the owner before each listing, creation, rename and deletion, on coordinators too. `DiskGuard` thus refuses the directory, and
writes `node.toml` to a disk that it accepts while it runs. `DirectoryIdentity` also compares creation times, because a replacement can get the
same device and inode numbers.

**Test.** `AbsentDiskTest.runningWorkerRefusesTheDiskOfAnotherWorker`.

**Cost.** One `stat` for each of those operations.
