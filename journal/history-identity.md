# Identities of clusters, histories and loads

A load's id was the catalog version that began it, and the only defense against a catalog that had
lost entries was "no worker has a load id above my version". Two faults followed:

- After a restore, new loads got the ids of lost ones. One worker on its directory from before the
  restore made `count(*)` 52,436 for 5,000 rows.
- Any two entries, even rejected ones, moved an old catalog past the check. It then deleted both
  copies of the newer load.

A catalog cannot tell that it was restored, so the evidence has to be on the workers.

## Options

Only the chosen options were built.

| Option | Verdict |
|---|---|
| A cluster UUID in `node.toml` | Not enough: a restored cluster has the same one. |
| Random load ids, and a tombstone for each abandoned load | Reads are right. But tombstones must stay for ever, since a worker may return with an old disk. And a restored catalog writes wrong ones: it aborts a load that was open in the backup and committed later, and it merges or drops loads that the newer catalog needs. |
| Random low bits below the version | Keeps ids ordered, but 40 bits of version leave 23 random bits. |
| A new timeline in each Raft term | Right, but terms would have to enter the state machine, and old snapshots have none. |
| A random offset per coordinator process, added to the version | Chosen. A restore restarts the processes, so it forks the ids without having to detect anything. The history is a version vector that grows by one pair per coordinator start. Old entries have offset 0, so no data file changes. |

Rejected entries must carry the offset too. Otherwise they extend the range of offset 0, which is the
second fault again for old files.

## Loads that were open in the backup

To a restored catalog, "sealed, committed later" looks the same as "sealed, coordinator crashed".
Keeping all such files would need an operator after each power loss. Instead the load's workers sync
the commit's entry before the client's reply. That costs one round trip, and one small file and its
directory are synced on each disk; concurrent commits share the write. The leader sends the history to
the other workers in its rounds, without waiting.

100 single-row `INSERT`s on the default local cluster took 52, 48, 28 and 25 ms each at 7026cb3, and
76, 50, 34 and 38 ms afterwards, in alternating runs. The machine was overloaded (a load average of
70 on 32 cores), and the difference includes the catalog's new directory syncs, so it is not this
change's cost alone. Overwriting two slots in place would save the directory sync; that is untried.

## What a cluster does with the evidence

| Option | Verdict |
|---|---|
| Refuse everything, as before | One worker on a wrong directory stops the cluster, and no `CALL` can end it. |
| Exclude the worker | After a rollback all workers are excluded, and `cluster up` never returns. |
| Only keep the files | A rolled-back catalog answers without acknowledged rows, and new commits fork the history. |
| Keep all files of that worker; refuse scans and commits from two such workers on | Chosen: an acknowledged load is on two workers, and one faulty node must not stop the rest. |

## Coordinators

Raft matches logs by term and index, which repeat across clusters and restores. A restarted member
cannot derive its committed history, because commit indexes are not logged, so it saves the history
in the workers' file format, and `RestartGuard` compares the saved ones.

## What stays undetectable

Directories that only the old release has written have no history. An old load id above the
catalog's last old version is recognized; an equal one from another history is not.
