# Bug 561: a new cluster deleted the files of disks that were mounted late

**Found by** the tester (a model) who tried to break the fix of [bug 433](bug-433-late-mount-under-a-new-cluster.md).

**Symptom.** Workers of a cluster that had formed on empty mount points got the real disks. They reported foreign files,
and `release_foreign_files` deleted both copies of every real table.

**Cause.** A running worker adopted the files of a mounted disk without comparing its cluster id.

**Fix.** While a worker's directory names another cluster, listings, creations, renames and deletions in it fail, as on
a failed disk.

**Cost.** One `stat` for each of those operations on a worker.

**Test.** `ReplacedDirectoryTest.workerNeitherListsNorChangesTheOtherClustersFiles`. The tester's script passes, also
with `--load`.
