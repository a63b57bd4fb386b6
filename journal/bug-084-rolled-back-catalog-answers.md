# Bug 84: a rolled-back catalog answered without acknowledged rows

**Found by** the reviewer (a model), in this journal.

**Symptom.** Coordinators on old directories answered until the leader had recorded two newer workers, and for ever if
one stayed down. So did an old disk after `declare-gone`. A commit without loads left no evidence on any worker until
the next round.

**Cause.** Statements checked only the recorded list of foreign workers.

**Fix.** Each snapshot knows which processes confirmed it. `RollbackGuard` allows scans, commits and collection only if
a quorum of processes is known to have complete copies. Otherwise it asks the workers, and refuses while two are newer
or cannot be asked. `CommitRecorder` records a commit without loads on two workers. The unreleased work trusted any one
coordinator that had kept running, which misses `declare-gone`, and let a frozen worker delay DDL (bug 117). The
recorder asks three workers and waits for two, for at most 2 s.

**Cost.** DDL waits for one synced file on two workers; it was not timed. After a restart of all coordinators, scans and
commits fail while two workers are down that had no substitutes before, until one returns or is retired. The leader
names no substitute in that state: the unreleased work did, and so answered from an old catalog after 60 s.

**Directories of 7026cb3.** No fix is possible for these three claims, because that release did not store what a fix
needs. They were settled by reading.

| Claim | Why |
|---|---|
| A file of another history is read | Neither the file nor its directory names a history, and the catalog has no checksum of a load's rows. Two loads with one id and the same sizes cannot be told apart. |
| A late retry of a label with several tables gives 42710 | Its snapshot has only the label's first table, and the last 1,000 loads, which are consulted. Accepting any table would silently skip a load of new rows. |
| A view keeps the meaning that a replacement gave it | Only the current text of each view is stored. |

**Test.** `CoordinatorRollbackTest`. `ForeignDirectoryTest.workerOfAnotherClusterOfAnEarlierReleaseKeepsItsFiles` is an
expected failure.
