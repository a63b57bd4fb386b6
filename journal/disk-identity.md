# Disk identity

**Problem.** A worker could not tell an emptied disk from an absent one. Bugs 512, 522 and 721 each added an inference, from
the parts of retained files and from mount points that each coordinator recorded for itself. Each left a case: no record on the
running coordinators, an unmount under a running worker, a bind mount (750), and a `cluster up` that failed after 300 s (751).

**Design.** Each data directory has an id, and the catalog records it with the identity of the file system before any table
data goes there. `DirectoryState.chooseId` has all cases, and `FirstIdCheck` guards a directory's first id. A data file counts only if its disks are still on their file systems
after the sync. That costs one `stat` for each component of a directory's path, for each file and each heartbeat interval.

| Question | Options | Choice |
|---|---|---|
| What identifies a file system? | The device number can go to another disk after a reboot. `statfs`'s id needs native code. The mount point alone misses bind mounts. | The path, inode and creation time of the topmost directory on the device. If that changes needlessly, a directory with its id is still accepted. |
| How is `format` recognized? | A flag "new" that the first record clears. A mount point that was formatted by mistake, and then mounted over, would keep the flag for ever. | An id starts with a generation, which `format` takes from the clock. Only a higher one supersedes a record. After a clock was set back, `format` has no effect until the clock has passed the recorded time. |
| Does a copy keep its id? | If it did, the original below the new mount point would be accepted at the next absence. | It gets the next generation. |
| When does the check run? | At admission, which must work without a quorum. A catalog that has not replayed its log makes every worker look new. | The worker asks for a current snapshot. Reads do not wait for it; writes and the state `ready` do. |

The rejected options were not built.

**Wrong guesses.** The first version refused every empty directory on an unknown file system. The script of bug 44 mounts
new disks over directories of the root file system, and failed. The recorded file system is visibly present there, so that is accepted.

A worker that started without any disk must restart after the mount. The first version waited until it could
read the mounted disk, which never happened: to a worker without a cluster id, that disk is another cluster's (bug 561).

**Deleted.** `MountGuard`, `MountTable`, `WorkerMountsFile`, the inference from retained files in `SectionStore` and
`SectionCopier`, and `LegacyValueChecks`. `DirectoryIdentity` stays: it protects another cluster's files from
a running node, also on one file system and on coordinators.

## Where no evidence exists

Both cases need a mount point that `/etc/fstab` does not name.

| Case | Why |
|---|---|
| A worker that is no member first starts before its disk is mounted | Nothing has seen the disk, so the state equals that of a worker that is meant to use the parent file system. Requiring `format` would break every released installation procedure, and `format` can precede the mount too. |
| The first start after an upgrade lacks a disk, an earlier release has also started below that mount point, the worker [lacks no section](bugs/bug-1410-upgrade-accepts-a-mount-point-with-old-parts.md), and no running coordinator has a mount record of 4b242d6e for it | The disk has no section that the catalog needs, and no node remembers it. Every file equals that of a healthy worker on the parent file system, which must upgrade without `format`. 4b242d6e accepted the directory too. |

The worker refuses a disk with data that is mounted later, and names both file systems; an empty one catches up from the
replicas, or [from the hidden files](bugs/bug-1410-upgrade-accepts-a-mount-point-with-old-parts.md). The hidden files are intact, and `trivet format --keep-data` makes them usable after an unmount.

## Two copies "at once with any disk"

That promise holds for an old, emptied or copied directory, and for a new disk that is mounted over one. It cannot hold
for an empty directory whose recorded file system is gone:
a replaced disk and a bind mount of an absent one both look like that, and using the second hides acknowledged rows. So a replaced
disk catches up once it is formatted. Without any action, substitutes restore the second copies of a worker that has no usable
disk after 60 s, and a worker's other disks take them at once.

## Directories of 7026cb3

Their files name no cluster, and the catalog has no checksum of a load, so only the other replica or the operator can
identify them. Sketches of distinct values stood in for an absent replica, and missed rows that pair the same values
differently. A worker now waits for each absent holder of its sections, or for `trivet format --keep-data`. The cost: an
upgrade from 7026cb3 with a dead worker needs that command on the workers that share its buckets.

The same holds if the other holder has lost the section or was retired. Only a cluster of one worker is
[still compared with the sketches](bugs/bug-084-directory-without-a-replica.md).

**Tests.** `DirectoryStateTest`, `AbsentDiskTest`, `LateMountTest`, `UpgradeMountTest`, `FormatCommandTest`, `LegacyDirectoryTest`,
`LegacyLoadComparisonTest` and `StoredClusterTest`.
