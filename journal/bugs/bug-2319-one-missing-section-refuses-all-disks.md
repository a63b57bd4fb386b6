# Bug 2319: after an upgrade, one missing section makes a worker refuse all its disks (open)

**Found by** a model, as the cost of the fix of [bug 1410](bug-1410-upgrade-accepts-a-mount-point-with-old-parts.md).

**Symptom.** A worker lacks a section at its first start after an upgrade from a release without disk ids. It serves nothing until
`trivet format --keep-data`, and loads in the next 6 s can fail. 4b242d6e kept serving.

**Cause.** `FirstIdCheck` cannot tell a lost file from an absent disk, nor which directory is the mount point, so it refuses all of them.

**No safe rule exists.** Take the files of a healthy worker that has lost one section, S. Another worker ran below a mount point until it had the same files,
and repaired S while its disk was mounted. With that disk absent, both have the same directories and the same catalog. Accepting the first accepts the second, whose next
mount hides acknowledged rows. Three rules were built and failed in that way. Two more kinds of evidence were examined, and not built:

| Evidence that the disk is present | Why it proves nothing |
|---|---|
| The directory is on a mounted entry of fstab | The data disk can be a further mount below it, without an entry. |
| It is below the mount that 4b242d6e recorded | A container's bind mount has the same mount point when the host's disk is absent (bug 750). |

Reading hidden files through an open descriptor (bug 1410) does not make acceptance safe either: it ends with the process, and a mount while the worker is stopped still hides the rows.

**Test.** `UpgradeDiskEvidenceTest.workerThatLostItsFilesKeepsItsDisks` is an expected failure.
