# Never releasing retained data early

## Problem

The leader released undo data when a worker had under 20% free, or at four limits on counts. Any cause of a shortage could
therefore destroy another user's data, and each cause needed its own exception: absent disks, repair, substitutes, merges, spills and
mirrors (bugs 2123, 2440, 2445, 2560, 2661, 2740, 2790, 3240, 3441, 3662). The exceptions caused [3241](bugs/bug-3241-delayed-rewrite-no-longer-fits.md), and none was possible for
[3660](bugs/bug-3660-failed-load-releases-undo-data.md).

## Decision

Only expiry, a lower `trivet.retention` and `trivet.release_retained_data` release anything. `ReleasePlan`, `SpaceGuard`, `TemporaryUsage`,
the flag for a load's input, and the rules for retained data in `MergeSpace`, `MoveSpace` and `RepairPlan` are deleted.

The procedure stages the existing `ReleaseHistory` change, so the catalog's format is unchanged, and the entry is exempt from the size limit.
Its time is capped at the last commit that the statement has seen. It has no form without a time, so that no short call releases everything.

Early release had also bounded other things. The options below were judged by reasoning, and only the chosen ones were built.

| What needs a bound | Chosen | Rejected |
|---|---|---|
| Spills, stored outputs and spools | A node's files take at most what they leave free. It needs no knowledge of other nodes on the file system, and replaces the coordinator's own rule. | A share of the capacity does not protect a disk that is nearly full. |
| Temporary tables | The same rule, which the coordinator checks on all workers every 50 ms of a load, and after its seal. | Workers could check each append, but do not know which committed loads are temporary. |
| The indexes of retained sections, and the loads that a round compares | A commit that would retain more fails. The limits are 2 and 8 times the former ones, because a refusal stops a job. | Refusing loads would let one user's drops stop all others' appends. |
| Dropped tables and commit times | The catalog's size limit | |
| The space for the records of a deletion | `SpaceReserve` refuses appends to data files in the last 1/32 of a file system, up to 256 MiB. | |

## Kept

- Result mirrors take at most 5% of a worker. They are optional, and would otherwise use up the spills' share.
- Substitutes copy live loads before retained ones.
- `DamagedFiles` still needs `TableSpace`.
- `SameRetention` keeps its map of tables, which logs of format 7 contain.

## Costs

- A query may spill into half of the free space, not all of it.
- A rewrite of a load with deleted rows starts at once, and may take 80% of the free space until its source expires.
- A load of a temporary table sends one more request to each worker, and 20 a second while it runs.
- A commit takes time for its table's history, 9 ms at 131,072 commits and 4,096 loads. Larger histories are now possible, and were not timed.
