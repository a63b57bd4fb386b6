# What deletes a worker's data, and why a pause is safe

A data file's live sections never change, and it is never truncated. This lists every place that removes one, or a section of one. "A pause"
is any delay of the process or of a message, before any step, during which other leaders may come and go.

## Rounds

A maintenance round runs these steps under one random id:

1. Read the catalog from a quorum, with a lease.
2. Poll the coordinators for their leases and open loads.
3. List every worker. This makes the id the only one that the worker accepts, after any running deletion has ended.
4. Read the catalog again. Stop if the placement or a replica map has changed, or the coordinator no longer leads.
5. Have the holders of the copies that will remain confirm them, under the id.
6. Delete, under the id.

A pause before step 3 ends in step 4, if any replica has moved. After a pause behind step 3, a worker refuses the id
if any other round has listed it or if it has restarted. A later decision about a copy always starts with a listing of
its holder, so the id does the work of a term and a catalog version, and needs no disk write.

Step 4 is not needed to prevent loss. Suppose that round A deletes on X and relies on Y, while B deletes on Y and
relies on X. B saw the copy on X, and no listing came between its own and its confirmation, so B confirmed X before A
listed X. Likewise A confirmed Y before B listed Y. But each round confirms only after all its listings, which makes
the order a cycle. A restart only invalidates ids.

## Deletions that the leader orders

| Operation | Condition | Why a pause is safe |
|---|---|---|
| `DeleteSections`: a third copy | Both recorded copies are confirmed, and no snapshot has another map of the load | Above. The id is checked under the lock that a listing needs. |
| `DeleteSections`: retained files | Both recorded copies of every section of the load are confirmed | The same. |
| `DeleteLoads` | In a state read from a quorum, the load is of this history, and neither running nor in a table. No snapshot has it. | That is final, and later snapshots lack the load. The id covers a worker that has restarted on foreign files. A pause of the leader does not count toward a lease's timeout. |
| `DiscardStagedRows` | The load is of this history and not running | That is final. Staged rows were never acknowledged. |
| `ReleaseForeignFiles` | An operator's call. The loads are not of this history, in a state read after the listing. | The request names the loads, and their ids never enter this history. |

## Entries after which files are deleted

| Entry | Guard |
|---|---|
| `MoveReplicas` | The new holders confirm under the round's id. The entry needs the placement's epoch and the old map. If a pause follows the confirmation and the new copy is gone by then, the old copies stay, because their deletion needs a confirmation of its own; the next round copies from them. |
| `CompactLoads` | The row count equals that of the sources, the replicas' checksums agree, and the holders confirm. The entry needs the epoch, all sources with the same deletions, and the merge still running. A running load's files are never deleted. |
| `AbortLoads` | It is ordered with the commit in the log, and affects only running loads. A commit needs `RequireRunning`. |

A disk can always fail between a confirmation and the step that relies on it. That leaves one copy, as a failure just
after the step does, and repair follows.

## Deletions by a worker itself

| Place | What | Why it is safe |
|---|---|---|
| `SectionStore.writeFile` | A file all of whose sections have been replaced or deleted | The replacement is verified and synced first. A retained file is skipped. After a crash in between, both files exist and the older one is retained. |
| `FileRewriter` | Goes through `writeFile` | It copies only sections that the worker still has. One that is deleted meanwhile stays deleted. A suspect section keeps the old file. |
| `SectionEraser` | The chunks of a file's deleted or replaced sections | A section never returns to a file that is not retained. See [bug 441](bugs/bug-441-large-file-keeps-unused-space.md). |
| `StripedFileWriter.close` | Its own parts, after a failed write | The file id is new, and nothing has reported the file. |
| `FileRecovery.deleteUnfinishedParts` | `.tmp` parts, at the start | A file is reported only after all its parts are renamed and synced. The directory is locked. |
| `Disk.retryDeletions` | Files that one of these operations could not delete | They are in no inventory, and their names are never used again. A restart forgets the list. |
| `StagingArea` | `staging/` at the start, and a load's staged rows after its seal | A seal checks its row counts, so missing rows fail it. |
