# Bug 280: a coordinator that ran during a restore deleted the restored files

**Found by** the tester of the operator's tools (a model).

**Symptom.** The restore missed one coordinator, which kept running. It deleted restored files on all workers, including
the sources of a merged load.

**Cause.** `ForeignFiles` counted only starts that were confirmed before the leader's own, because an inventory can
predate a later one.

**Fix.** It counts every start that was confirmed before the inventory was requested.

That left backups that were taken since the last restart of all coordinators. Each drop, truncation, merge or deletion
of a whole load now writes its version to the workers, and the catalog confirms it once two have stored it. The history
could not serve for this, because the next commit gives it to a restored worker. Workers miss removals in most outages,
so they get `has_foreign_files` only if all members run and fewer than two are current. While members or sections are
missing, they only keep their unused files.

**Cost.** Such a commit syncs one more small file on each worker, waits for two, and adds a catalog entry. It was not
timed. A slow worker adds up to 100 ms.

**Removals that fewer than two workers stored,** because they were down or full or the coordinator died, left no
evidence. Now one worker's record is confirmed too, the removing entry itself sets a target version, and the leader
records that on the other workers when it can (`RemovalDistributor`). A worker below the target keeps its unused files
while any section is on no running worker, which protects the sources of a merge. If that section is lost for good, such
a worker frees no space until the damaged table is dropped. A full disk keeps the version in memory, so a drop still frees it.

Workers that are restored before any of them has recorded a drop have lost nothing that they confirmed. If no row is
missing, they equal workers that were down, and the acknowledged drop takes effect. `ForeignDirectoryTest` has
`restoredWorkersAreNoticedAfterADropThatOnlyOneRecorded`, `restoredWorkersAreNoticedAfterADropThatOnlyTheLeaderRecorded`
and `unrecordedRemovalDeletesNoRestoredFileWhileRowsAreMissing`, which fail without this part.

**No rule can detect that last case.** Take two executions:

1. The workers stop. A drop commits. The workers start.
2. The workers stop and are backed up. The drop commits. The workers are restored, and start.

Every disk and every message is the same in both. The first must free the table's space, so the second deletes the restored
files too. Acknowledging DDL only after a third witness has stored it does not separate them. That decides what the client
hears, after the commit, and the drop is in the catalog either way. Recording a drop on workers before its commit would
separate them, but no table could then be dropped while the workers are down or their disks are full. Only the rows of
a committed drop are deleted, and the backup still has them. So this is a limit in `docs/operations.md`, and
`dropThatNoWorkerRecordedTakesEffectOnRestoredWorkers` tests it.

**Test.** In `ForeignDirectoryTest`: `coordinatorThatRunsDuringARestoreDeletesNoRestoredFile`,
`coordinatorThatRanDuringTheBackupDeletesNoRestoredFile` and `restoredSourcesOfARewriteOutlastACommitAndALateWorker`.
`workersThatMissRemovalsInTurnAreNoSignOfARestore` guards against a false alarm. The tester's script passes.
