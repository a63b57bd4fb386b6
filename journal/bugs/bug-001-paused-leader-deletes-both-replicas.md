# Bug 1: a paused leader deleted both replicas

**Found by** the operator tester (a model).

**Symptom.** The leader was paused during a resize, which was then reversed. When it resumed, it deleted both replicas
of 7 of 24 tables.

**Cause.** It finished its round with the snapshot and the inventory from before the pause, and workers obeyed any
`DeleteSections`.

**Fix.** A round has a random id. Its inventory request makes it the worker's only valid round (`RoundFence`), and a
restarted worker has none. `DeleteSections`, `DeleteLoads`, `SetCaughtUp` and `ConfirmLoad` carry the id, and fail with
any other. After the inventory, the round reads the catalog from a quorum again, and ends if the placement or a replica
map has changed, or if its coordinator no longer leads. Before it deletes a copy or records a move, the holders of the
remaining copies confirm them under the same id. `MoveReplicas` is committed with `RequireEpoch`. A deletion that waited
in `FileRewriter` checks the id after the wait. [destructive-operations-storage.md](../destructive-operations-storage.md)
has the argument.

**Options that were rejected on paper.**

| Option | Why not |
|---|---|
| The worker remembers the highest term or catalog version | It must survive restarts, so a full disk could free no space. Restored coordinators have lower numbers, and would be refused for good. |
| The round id without the confirmation | Two rounds can list two workers in opposite orders. Each is then the last on the worker where it deletes. |

**Cost.** One more call to the holders for each load that moves or loses a third copy. The node protocol changes.

**Tests.** `OverlappingRoundsTest` and `DiskFailureTest.aSupersededRoundDeletesAndConfirmsNothing`.
