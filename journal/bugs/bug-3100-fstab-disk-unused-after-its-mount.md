# Bug 3100: a disk that the fstab check had refused stayed unused after its mount

**Found by** an independent tester (a model), in the unreleased fix of [bug 1410](bug-1410-upgrade-accepts-a-mount-point-with-old-parts.md). No rows are lost.

**Symptom.** A new worker starts with one of its two disks. The error asks for the mount of the other, but that disk is then refused until `trivet format`.

**Cause.** An empty directory gets its first id only while its worker is no member. The worker had become one with its other disk, so the directory looked like an added one.

**Fix.** The worker lists such a directory in the file `new-directories` of its other disks. It counts as new until it passes `FirstIdCheck`.
The catalog cannot hold that list, because the first check precedes a new cluster's first entry.

**Test.** `UpgradeDiskEvidenceTest.newWorkerUsesADiskThatIsMountedAfterItHasBecomeAMember`, with a restart before the mount.

**Cost.** One small file, only on such a worker.
