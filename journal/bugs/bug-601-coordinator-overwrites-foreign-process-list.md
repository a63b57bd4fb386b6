# Bug 601: a coordinator overwrote another cluster's list of processes

**Found by** a model-labelled review, as a lead. It was reproduced in one JVM.

**Symptom.** After another cluster's disk was mounted over a coordinator's directory, a peer's restart replaced the file
`coordinator-processes` on it.

**Cause.** Only workers guard every write to their disks, which covers that file and `removal-version`.

**Fix.** `CoordinatorFence` writes only to the directories that it read at its start.

**Cost.** One `stat` for each disk at each write.

**Test.** `ReplacedDirectoryTest.coordinatorKeepsTheOtherClustersListOfProcesses` fails without the fix.
