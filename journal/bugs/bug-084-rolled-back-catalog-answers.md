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
recorder asks three workers and waits for two ([bug 301](bug-301-unrecorded-definition.md)).

**Cost.** DDL waits for one synced file on two workers; it was not timed. After a restart of all coordinators, scans and
commits fail while two workers are down that had no substitutes before, until one returns or is retired. The leader
names no substitute in that state: the unreleased work did, and so answered from an old catalog after 60 s.

That availability cannot be restored. Loads succeed with only two usable workers, so the two that are down may be the
only nodes that know of a commit. All running nodes then have the same files as after a plain restart, and any rule
that answers in one case answers wrongly in the other. Recording each commit on more workers would only move the
refusal, from a restart of all coordinators to every commit during an outage of workers.

**Directories of 7026cb3.** They name no cluster, and their load ids repeat in every cluster. A worker on another
cluster's directory served its rows, and its other files were collected as dropped loads. Such a worker now serves
nothing, also to peers, until `LegacyLoadComparison` has compared its section indexes with the catalog (buckets, row
counts, sizes, column ranges) and with the checksums of their replicas. Files that nothing can be compared with are
kept, and hidden from collection. A majority vote between replicas was rejected, because two directories can be foreign.
The first start after the upgrade takes up to 5 s longer, and waits while absent workers hold a part of every load.

Sections that no running replica confirms are also read, up to 65,536 rows of each of the 256 smallest loads. The
catalog's HyperLogLog sketch of a column has seen every value, so a value that changes it is foreign
(`LegacyDirectoryTest.sketchesRevealOtherValuesOfEqualSizeAndRange`). On real processes this refused a lone worker with
`east` for `west`, and admitted a lone own worker with 13 column types, a Parquet load and a table of 500,000 rows.

| What remains | Why |
|---|---|
| Foreign files with equal ids, buckets, row counts and sizes, whose values change no sketch, are admitted if no true replica runs | The catalog has no checksum of a load. Two loads that pair the same values otherwise, outside its sample, give the same catalog. Waiting for the replica would make one dead worker stop the cluster. |
| A late retry of a label with several tables gives 42710 | Its snapshot has only the label's first table, and the last 1,000 loads, which are consulted. A stored load that began before the label's commit may be another session's, and the rewrite of format 1 removes its id. Accepting the table would silently skip new rows. The message advised another label, which would load the rows twice; it now says that a retry's first attempt is stored. |
| A view keeps the meaning that a replacement in 7026cb3 gave it, if an added column captured a name, changed a `NATURAL JOIN`, or shifted other columns of a `*` | Only the current text of each view is stored, so the catalog equals one in which the view was created after the replacement. Items after a grown `*` get their positions back. `LegacyViewTest` has both cases. |

**Test.** `CoordinatorRollbackTest`, `LegacyLoadComparisonTest`, and
`ForeignDirectoryTest.workerOfAnotherClusterOfAnEarlierReleaseKeepsItsFiles` and
`unusedFilesOfAnEarlierReleaseAreKeptAcrossRestarts`. [Views and labels](bug-084-legacy-views-and-labels.md) are documented limits. An expected failure is
`LegacyLoadComparisonTest.refusesOtherValuesOfEqualSizeWithoutAReplica`. Both tests of `ForeignDirectoryTest` fail
without the comparison. On real processes, with one of three directories from a 7026cb3 cluster whose table had another
constant, 259d100 gave the sums 4,335 and 4,515 for 4,000. Now that worker is `foreign`, and the sum is right.

**Directories, later.** [Disk identity](../disk-identity.md#directories-of-7026cb3) replaced the sketches, and
`refusesOtherValuesOfEqualSizeWithoutAReplica` passes.
