# Bug 2319: after an upgrade, one missing section makes a worker refuse all its disks (open)

**Found by** a model, as the cost of the fix of [bug 1410](bug-1410-upgrade-accepts-a-mount-point-with-old-parts.md).

**Symptom.** A worker lacks a section at its first start after an upgrade from a release without disk ids. It serves nothing until
`trivet format --keep-data`, and loads in the next 6 s can fail. 4b242d6e kept serving.

**Cause.** `FirstIdCheck` cannot tell a lost file from an absent disk, nor which directory is the mount point, so it refuses all of them.

**Status.** No fix was built. The rules that chose among the directories hid acknowledged rows, which is worse.

**Test.** `UpgradeDiskEvidenceTest.workerThatLostItsFilesKeepsItsDisks` is an expected failure.
