# Bug 1410: an upgrade accepts a mount point that has old parts

**Found by** the model-labelled [review of replaced tests](../replaced-tests.md). No release has the bug.

**Symptom.** A disk is absent at the first start after an upgrade, and an earlier release has started below its mount
point. The worker writes new loads there, and the mount then hides them. If both holders do that, acknowledged rows are hidden.

**Cause.** A directory without an id or a record was accepted on three grounds that prove nothing.

| Ground | Counterexample |
|---|---|
| It has data files, or (the first fix) a part of the newest partial file | The remnant is that file. |
| The worker lacks no section now | It lacked some at its start, and repair or substitutes have removed the difference. |
| The worker lacks no section at its start | 4b242d6e avoided the mount point by its records, and repaired the sections on the other disks. |

**No rule can choose among the directories.** Let directory A have only part 0 of file X, and B only part 1 of file Y. Either A is
the disk, and Y remains from a repair below B's mount point, or the reverse. The repair's file is the newer one if the original survived the
remount, and the older one if it was copied again. So neither age nor the set of retained files, which 4b242d6e used, decides.

**Fix.** `FirstIdCheck` gives a first id only if the worker has every section that the catalog assigns to it, and the mount records of 4b242d6e do not
object. Otherwise it refuses all directories without an id. The catalog assigns a section only to a worker that has stored it, so a
healthy worker passes, also after it has missed loads. A refused directory stores the missing sections. It is accepted later only if they
reappear while no directory of the worker has an id, because then only a mount can have supplied them.

**Compared with 4b242d6e.** Its mount records still apply, from every coordinator that answers. Its inference from retained files excluded a directory
only until the leader released them, which it did once the worker lacked no section.

**Cost.** A worker that lacks a section at the upgrade serves nothing until the mount or `trivet format --keep-data`; before, it used
its other disks. `LegacyDirectoryTest.equalLoadsBesideAnUnexplainedOneKeepTheirFiles` has such a worker, and now declares its directory.

**Without a missing section.** A new worker, or one whose absent disk has no section, passed that check. The machine's fstab is evidence that the files lack:
`ConfiguredMounts` refuses a first id while the directory's entry there is not mounted (`UpgradeDiskEvidenceTest.loadAvoidsAMountPointThatFstabNames`).
A stale entry then costs one `trivet format --keep-data`.

**After the mount.** A disk that is mounted by hand, by a mount unit or into a container has no such entry, and so leaves [no evidence](../disk-identity.md#where-no-evidence-exists).
The worker notices the later mount, and repair copies its sections from the other replica. If the mounts hid both copies, queries failed with XX001 until an unmount.
Now a worker holds each directory on the root file system open (`DirectoryHandle`). A read of a data file that a mount has hidden goes through that
descriptor, so queries continue and repair has a source. Verification does not use it, so a hidden section never counts as a copy. With two real workers,
both mounted over at once, every query was right, both were `ready` after 17 s, and a restart lost nothing.

**Still open** if both copies are hidden and neither can be read that way. The files are intact, and an unmount with `trivet format --keep-data` restores them.

| Case | Why |
|---|---|
| The disk is mounted while the worker is stopped, or it restarts before the copies end | Only a bind mount of the parent reaches the hidden directory, and a worker has no privilege for that. |
| The disk has an earlier release's directory, and is the worker's only one | It is refused, and the worker restarts to read it. |
| The mount point is not on the root file system | Any other file system may be a data disk, and an open descriptor would prevent the unmount of a failed one. |

A directory that is too full to store `missing-sections` is refused only while the catalog assigns those sections to the worker.

**Test.** `UpgradeMountTest`. Its cases for the three grounds failed before the fix. `UpgradeDiskEvidenceTest.rowsThatLateMountsHideOnBothReplicasAreCopiedToTheNewDisks` failed without the descriptor. The case without evidence is open:
`UpgradeDiskEvidenceTest.loadAvoidsAMountPointWhoseAbsentDiskHasNoSection` is an expected failure. The cost is [bug 2319](bug-2319-one-missing-section-refuses-all-disks.md).
