# Bug 512: a load was written below the mount point of an absent disk

**Found by** a tester of the operator's procedures (a model).

**Symptom.** Two workers started before their second disk was mounted, and took a load. Once the disks were mounted, the table
was unreadable, because they hid half of each new file.

**Cause.** A worker took an empty, writable data directory for a new disk.

**Fix.** Each coordinator records the mount points above a worker's directories before it admits the worker (`WorkerMountsFile`),
and sends them at the next admission. A directory that has lost its innermost mount point, and gained none, has an absent
disk (`MountGuard`), and gets no data files until the mount. An empty replacement disk is mounted, so it catches up unaided. A
directory that was copied off its disk lists the lost mount point in its file `mount-points`, and is used. A worker without any
disk is not admitted, so loads go to substitutes. It restarts within its process once a disk is mounted.

An earlier fix needs no record: while a directory lacks its part of a retained file, only the repair from intact replicas writes
there. That alone failed for a worker's only disk, and after a `TRUNCATE` had deleted the retained files.

**Cost.** One more request for each admission, and a sync on the coordinator if the mount points have changed. An empty directory
on the parent file system no longer replaces a disk until the operator confirms it; other disks or substitutes take its copies.

**Still open.** Without a record, only the earlier fix applies: in a worker's first start with this release, while only
coordinators run that have never admitted it with its disks, or without `/proc`. A disk that is unmounted from a running worker is
noticed only at its next admission. Data is hidden only if it happens to both workers of a bucket, and the files then still exist
below the mount points.

**Rejected without a trial.** Avoiding a worker that returned empty while no replica has some of its sections: after the real
loss of two disks, those workers would take no load until the damaged tables were dropped, and a `TRUNCATE` removes that evidence too.

**Tests.** `AbsentDiskTest`, whose two tests of absent disks fail without the fix. A script with bind mounts showed the same on
real processes. `LateMountTest` has no record: `loadAvoidsTheDirectoriesOfAbsentDisks` passes, and
`loadAvoidsTheDirectoryOfAWorkersOnlyDisk` is expected to fail.

**Superseded** by [disk identity](../disk-identity.md), which replaces these fixes and their tests, and lists what remains.
