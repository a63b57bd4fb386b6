# What assumes where rows are

## Problem

Bugs [2221](bugs/bug-2221-local-filter-on-a-lookup-table.md) and [2080](bugs/bug-2080-checkpoint-below-a-lookup.md) have one root. Older
code assumed that an exchange moves its input, and that nothing else moves rows. A remote lookup does the opposite: its probe rows pass an
exchange and stay, and its build rows move without one. This entry checks every reader of `Exchange`, `Routing`, `Distribution` and
`TaskLayout` against every way in which rows travel. It is model-labelled, from reading the code and from the runs below.

## How rows travel

| Way | Where a row is afterwards |
|---|---|
| Local | On the task that scans its bucket, also inside a bucket loop. A replica share changes the disk that is read, not the task. |
| Repartition | On the owner of its key's bucket: the scan task, the hash task, or the bucket modulo a task count (first tasks). Rows with a NULL key may stay. |
| Hot keys | A hot probe row stays, and a hot build row is on every task. The join's output has no partitioning. |
| Gather | On task 0. |
| Broadcast | In one table on each worker. |
| Table copy | The same, but each worker computes all rows from its own copy. |
| Lookup | The probe row is on its task, with build columns from any task. |
| Fallback | A lookup that sends whole rows. They return if `keepsPartitioning` is set, and otherwise stay with the owner. |
| Stripes | A lookup's build side, repartitioned by ranges that depend on every task's bucket count. |
| Stored output | On the task index that wrote it. |

## The planner's partitioning

A later join or aggregate needs no exchange if `Distribution` says that equal keys are together.

| Way | Why it is right |
|---|---|
| Local, repartition, gather | `hasSameOwners` compares the map from buckets to tasks, and `nullsScattered` records the NULL keys. |
| Hot keys | Both exchanges report no keys. |
| Broadcast, table copy | The join keeps the probe's distribution. |
| Lookup, fallback | The join reports the probe's keys exactly if it sets `keepsPartitioning`. It ends bucket locality, and a single-task probe is never a lookup. |
| Stripes | `StripedBuilds` stripes all exchanges that partition the build side, or none. Only the lookup reads that side, so the claim of hash tasks reaches no other operator. |
| Stored output | It keeps its fragment's distribution. A striped side is never stored. |

## Runtime filters

A global filter, and that of a replicated join, has all keys, so it is right on any task. A local one has one task's or bucket's keys.

| Way from the scan to the filter's join | Why it is right |
|---|---|
| Local | The row meets exactly the build rows that made the filter. |
| Repartition, hot keys, gather, broadcast, a lookup's probe side, stripes | `KeyTracer` passes an exchange, so the filter is global. It stays local only if the build side is on the scan tasks, by the scanned table's distribution keys. Every match of a row is then on the task that scans it, wherever the row goes. |
| A lookup's build side, with or without fallback | **Was wrong (2221).** It now counts as an exchange. |
| Table copy | The scan reads other tasks' buckets, so `LocalBroadcasts` requires that all its filters are complete. |
| Stored output | Filters do not leave their fragment. |

A filter on a later build side (`filterBuildSide`) always counts as passing an exchange. A probe range filter needs both scans inside one bucket
loop, in which there is no exchange but the build sides of replicated joins, and it does not enter those.

## Top-N thresholds

A threshold is a bound of the whole input on any task, so it needs no placement. It needs each row to reach the sort once, and a
dropped row to affect only its own outputs.

| Way | Why it is right |
|---|---|
| Local, repartition, gather, hot probe rows, fallback | Bounds lie only on the probe path, on which no exchange copies a row. |
| Broadcast, table copy, hot build rows, stripes | These are build sides, which have no bounds. |
| Lookup | Pending rows are pruned by `exchangeBounds`. **`TopBounds.affects` missed that (2460).** |
| Stored output | A threshold ends with its attempt. |

## Checkpoints

A range is a set of buckets, so it means the same on every layout. Its rows are stored by task index. After a failure, task `t` reads those of
the old tasks `t`, `t + n` and so on.

| The site feeds | Why it is right |
|---|---|
| The coordinator, or a write | It merges or routes the rows of all tasks. Gathered rows stay on task 0. |
| Repartition, stripes, gather, broadcast | The exchange routes the rows again. Rows with a NULL key have no partitioning. |
| Hot keys | A hot probe row finds its build rows on any task. |
| Table copy | With a site below it, it runs as a broadcast. |
| A lookup without `keepsPartitioning` | No later operator relies on the rows' task, since the fallback would not restore it either. |
| A lookup with `keepsPartitioning` | **Was wrong (2080).** Tasks now move whole while such ranges are committed. |

Below a site, each range has its own exchanges and lookups, and every task must report, so no row of a committed range is in flight. A task whose
table has spilled reports no range, which covers a fallback that mixes ranges.

## Kept hash tables

A task reuses a table if the plan, the join, its index, its scan buckets and its hash buckets are the same.

| The build side's way | Why it is right |
|---|---|
| Local, repartition to scan or hash tasks, hot keys, gather | The rows follow from those buckets and that index. |
| First tasks, stripes | The owners depend on other tasks, so the table is not reused. |
| Broadcast, table copy | Not kept. |
| A lookup within the build side | Its output is partitioned as its probe side, or repartitioned afterwards. A task that skips its build still fills the inner table and answers requests. |
| Stored output | See the lead below. |

**The lead on `tryReuseTable` is refuted.** It does not see a first-tasks exchange behind a `ReadOutput`. The table could be stale only if the output
were computed again on another layout. Every worker of the layout runs that fragment first, and each attempt of any fragment discards the tables that it does
not take (`RetainedTables.takeTables`). A worker that has left the layout returns only with a new plan, which has another identifier. While the output
is kept, its rows keep their task index, as follows.

## Stored outputs and new plans

`FragmentScheduler` removes a task only if no committed output has rows on it or on the last task, and no first-tasks exchange changes. No other task's
buckets with rows move then. Otherwise the task moves whole. A revised plan runs on the same layout, and drops the checkpoints of the fragments that it replaces.

`ProgressExtrapolator`, `PruningPredictor`, `JoinChains` and the profiles also read routings. They change only estimates, prefetches and displays, or exclude lookups.

## Tests

`RowPlacementTest` crosses 13 join shapes with six later operators, in queries, `INSERT`, `UPDATE` and `DELETE`. Each case runs without a fault, and with
a kill after a seeded set of ranges is committed. It compares with DuckDB, and fails unless the workers received the shape, the runtime filter and the
committed ranges. `-Dtrivet.fuzz.seed` changes the data, the victims, the ranges and the statements.

The testers' generators then ran on four worker processes, with new seeds, and gave no wrong answer:

| Generator | Seed | Compared with DuckDB | Faults | Resumptions |
|---|---|---|---|---|
| `fuzz_recovery.py` | 90211 | 320 queries | 32 | Not counted |
| `fuzz_restarts.py --lookups --changes` | 90212 | 608 statements | 23 | 64 |
| `fuzz_restarts.py --lookups --kept-tables --replan` | 90213 | 496 queries | 17 | 50 |
| `fuzz_write_restarts.py` | 90214 | 298 checks of 114 changes | 5 | None; 7 restarts |
| `check_preemption.py` | | 28 queries | 3 restarts | None |

The last run had no preemption, so a resumption after one is only argued: it keeps the layout, and a preempted attempt keeps no table.

The differential tester's star queries join on a superset of a lookup's key. On ded4da57, one of 400 showed bug 2221, and none of the 1,200 random joins beside them.
