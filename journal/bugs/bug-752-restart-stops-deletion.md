# Bug 752: after a restart, drops free no space while rows are missing

**Found by** the tester (a model) who tried to break the fixes of bugs 280 and 512.

**Symptom.** One table had lost sections for good, and the coordinator restarted while a dropped table's files existed.
No later drop freed a file until the damaged table was dropped.

**Cause.** Since the fix of bug 280, a start sets a target version that no worker has yet. `RestoredWorkers` then suspects
every holder of an unused file, and never gives it that version.

The same happened to a worker that was down during a drop.

**Fix.** The check lacked two facts, which are now stored.

| Fact | Where | What it decides |
|---|---|---|
| The last entry that really removed loads | `RemovalState.lastRemovalVersion` | A worker that has it lacks only a start, so it had already released its unused loads. |
| The ids of the loads that were missing while the worker was current | Its file `removal-version` | Those losses precede whatever it has missed since, so they are no sign of a restore. |

| Option | Why not |
|---|---|
| Only the missing ids | One power loss can restart the coordinators and destroy two disks. No round has then recorded the ids. |
| The missing ids in the catalog | While workers are stopped one by one for a restore, all loads go missing. That record would outlast the restore and excuse it. A worker's own record is restored with it, and is ignored once the worker has lost a version. |
| Keep only the sources of a missing merge | `CREATE TABLE AS` followed by a drop also leaves the only copy in an unused load, and the catalog has no such lineage. |

**Cost.** Each round finds the missing loads, and each current worker syncs a small file when they change. Neither was timed.

**Limit.** A worker that misses both a removal and the loss of rows has the files of a restored one, so it keeps its unused
files until the rows return or their table is dropped. So may a worker that 4b242d6e has left in this state, because its
snapshots do not tell a start from a removal.

**Test.** In `ForeignDirectoryTest`, both cases of `dropFreesFilesAfterARestartWhileRowsAreMissing` and
`missedDropFreesFilesIfRowsWereAlreadyMissing` failed before the fix.
