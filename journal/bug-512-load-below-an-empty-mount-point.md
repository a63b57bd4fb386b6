# Bug 512: a load was written below the mount point of an absent disk

**Found by** a tester of the operator's procedures (a model).

**Symptom.** Two workers started before their second disk was mounted, and took a load. Once the disks were mounted, the table
was unreadable, because they hid half of each new file.

**Cause.** A worker takes an empty, writable data directory for a new disk.

**Fix.** While a directory lacks its part of a retained file, loads, merges, moves, rewrites and repairs from damaged copies avoid
it. Only the repair from intact replicas writes there, which refills a disk that was really replaced. If both workers of a bucket
lack a disk, that repair cannot finish, so the directories stay unused.

**Cost.** After a disk's replacement, new loads use only the worker's other disks until the repair has ended.

**Still open.** A worker has no such evidence if all its disks are absent, or if no file spans both a present and an absent
disk, as after a finished repair. An empty mount point then looks like the empty disk with which a worker may return and must catch up
unaided, so no fix is possible on that evidence. Refusing empty directories would break that promise. Data is hidden only if it
happens to both workers of a bucket. The files then still exist below the mount points.

**Tests.** `LateMountTest.loadAvoidsTheDirectoriesOfAbsentDisks`. `loadAvoidsTheDirectoryOfAWorkersOnlyDisk` is expected to fail.
