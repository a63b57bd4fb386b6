# Moving work to whoever is free

Model-labelled. The split interface is on main. The rest is a prototype in the commits that [the last section](#commits) names. **It is slower than main on 240
workers,** probably because it steals within today's checkpoint ranges. Its rival builds joins in
slices of the stored order; this design keeps whole hash tables, as every join without an order must.

## Problem

A worker's share was fixed for a whole fragment, and a sender waited at its first full window. All workers therefore ran at the pace of whichever was slowest at
that moment. A worker's work has three kinds, and each needs its own cure:

| Kind | Example | Can it move? |
|---|---|---|
| Source | A scan, its co-located and replicated joins, and the sending side of the first exchange | Yes, by splits |
| Owner | Probes of a partitioned table, a final aggregate, a lookup's server | Only to a second owner |
| Every worker | The build of a replicated table | No |

If the owner part is a fraction `f` of the work, a worker with `s` times the mean speed keeps up while `f <= s`, provided that it does its owner work first and
that others take its source work. Queues only bridge changes of speed.

## Design

**A split** is `TableSplit(buckets, partIndex, partCount)`: small buckets together, or one range of a large bucket's loads and row groups. It has a million rows
for each lane, or 1/32 of a task's rows if that is less. `SplitSource` lists and plans splits, and a file format would add a record to `Split` and one source.

**Queues and priority.** A block whose window is full waits on its sender (`SendQueues`). All streams share 1/32 of the query's memory, so the slowest receivers
get all of it; a deeper window would reserve it for all 239 peers alike. Open lookups are limited by memory and not by count. A sender pauses while its own
worker's inbox has over two blocks a lane, or lookups wait for its servers.

**Stealing.** The coordinator marks the scans and bucket loops whose rows may appear on any task (`MovableWorkFinder`), and has no other part. An owner plans and
reads ahead all its splits, and claims each when a lane reaches it. A thief polls at most 16 tasks, and the victim grants those last splits that the thief would
finish earlier, by the speed of each one's last 16 claims. Stolen splits can be stolen again. A thief that takes part of a bucket builds that bucket's tables
itself. It fetches the pages from the first owner's cache. If that cache mostly misses, only the other replica's holder may steal, and reads its own disks.

**Second owners.** In a join with a repartitioned probe side and over 4 probe rows for a build row, 40% of the keys are also built on a second task, spread over
all tasks. A build side that is already in place passes an extra exchange for that. A probe row goes there while its sender has blocks queued for the first owner and none for the second.

## Results

**232 workers** of `eighth-240` on 58 machines, without the two slowest, at scale factor 1,875, cached. These are single runs, and the machines drift by more than the
differences between main and the queues.

| Seconds (GB sent) | q02 | q05 | q07 | q12 | All |
|---|---|---|---|---|---|
| Main | 26 (126) | 14.5 (81) | 22 (132) | 17 (133) | 81 |
| The whole prototype | 35.2 (239) | 14.9 (100) | 37.4 (196) | 22.5 (138) | 110, with 34% more CPU time |
| Queues and priority alone | 22.7 | 13.0 | 29.1 | 24.6 | 89 |

**Five workers** of one core, whose speeds change between 50 and 100% every 3 s, at scale factor 16, cached. Other work loaded the machine heavily, and equal runs
differ by up to 80%, so trust the bytes and doubt the times. Each figure is the mean of two alternating runs. The limit is the workers' CPU time over the capacity that
the speeds left.

| q02, q07 and q12 in all | Seconds | CPU-seconds | Over the limit |
|---|---|---|---|
| None of the changes | 33.2 | 89 | 1.40 |
| Queues and priority | 35.7 | 91 | 1.47 |
| The whole prototype | 36.1 | 112 | 1.20 |

| q07 | Seconds | CPU-seconds | Over the limit | Sent, MB |
|---|---|---|---|---|
| None of the changes | 7.5, 10.6 | 24.6 | 1.39 | 562 |
| The whole prototype | 14.0, 14.3 | 39.7 | 1.32 | 968 |
| Without checkpoint ranges | 7.3, 8.2 | 23.5 | 1.24 | 819 |
| Also without second owners | 6.5, 8.0 | 23.0 | 1.19 | 787 |
| That, stealing only after the last own split | 4.8, 5.9 | 17.0 | 1.18 | 653 |
| That with early steals, which only the replica's holder makes, from its disks | 6.5, 7.8 | 21.5 | 1.25 | 561 |

- **Stealing removes idle time, and within ranges it replaces that with useless work.** A range has about one bucket a worker. A thief counts only its splits of that
  range, so it steals from any task that is slightly behind, fetches and builds the bucket's tables, and is then robbed itself. This explanation is from the bytes and the code.
  Stealing without ranges was not run on many machines.
- **The ratio to the limit misled the tuning.** Early steals and overlapping ranges were chosen by it, and it improves with wasted CPU time. By seconds and bytes, late steals were better.
- **Queues and priority alone gain nothing that these runs can show,** as `f <= s` predicts: the slow worker's work is unchanged. They are therefore not on main.
- **A steal from the owner's cache** costs the link its stored bytes; one from the thief's own disks costs no link, and only one worker can make it. Their times did not differ measurably.

| Reproduction script; one run each on a busy machine | Limit | Without second owners | With them |
|---|---|---|---|
| 4008: one slower worker, fixed and rotating (1.31 to 1.34 before) | 1.2 | 1.44, 1.15 | 1.15, 1.06 |

Script 4005 still fails: a frequent NULL key takes 1.5 times as long as an even one, but four key values 2.6 times, against a limit of 1.8. The cause of the latter is not known.

`eighth-14-variable`, deeper windows and larger queues were not measured. `journal/splits.sh` in be54d31f has those runs ready.

## What failed

| Attempt | What happened |
|---|---|
| Stealing after the last own split, with the disks' long runs | (The two cures were made together, and the first may be harmful.) Thieves waited up to 1 s for a bucket. One core processes about 75 MB of stored bytes a second, which is half a link and more than two disks. So a third thread steals while 35% of the own splits are left, and reads a peer's cache chunk by chunk. |
| Stealing within today's checkpoint ranges | Each of the 8 ranges became a barrier: 1.52 times the limit on q07, against 1.26 and 1.18 with two and three ranges open at once (five workers of one core, two runs). The open ranges then caused the useless steals above. |
| Stealing from every scan | Polls delayed the broadcasts of tables with 100 rows by about 0.1 s. A scan now needs 100,000 rows a task, and a fragment a predicted 0.2 s. |
| Any worker steals uncached splits | Seven thieves queued at the other replica's one disk, while the owner's was idle. The scan of a skewed table was no faster. |
| Adding a stolen run, and then claiming its first split | **A wrong answer.** A third task took the run between the two steps, and both ran the bucket. `WorkStealingTest` found it in a right anti join. The simulation could not, since it replaces the executor's threads. |
| Queues, priority and stealing on script 4008 | 1.44 with a fixed slow worker, and 1.15 with a rotating one. Its owner part is about 0.75, and the slow worker has 0.6 of a core. That led to second owners. |
| Queue memory from `tryResize` | It could preempt another query for the sake of a buffer. Queues now take only free or cached memory. |

Two options were not built. **Queues on disk** can gain no more than unlimited memory does, and a worker's disks take a third of what its link delivers.
**Second owners for lookups** would repeat the build for a server that has little work: with priority and stealing, a lookup join ran at 1.07 times its limit
against 1.20 (five workers of one core at 50 to 100%, two runs).

## Recovery

**An epoch is whatever the workers ran between two commands of the arbiter.** It is no fixed set of buckets, so a slow worker adds fewer splits to it, and it is no
barrier. `EpochArbiter` and `EpochLedger` implement the following, and only the simulation runs them so far.

1. `Close(e)`: each worker finishes its current split, continues in `e + 1`, and reports its splits of `e` and its block counts.
2. The arbiter checks that no split is in `e` twice or in a committed epoch, and sends `Seal(e)` with the summed counts.
3. Each owner waits for its blocks, copies its new state to its mirror, and reports. It keeps that state apart until `Commit(e)`.
4. After a failure, `Start` drops the open epochs, makes mirrors owners, and assigns the uncommitted splits. Epoch numbers are never reused, which fences late
   messages and workers that were wrongly declared dead.

Steals need no commit. A duplicate fails step 2 and costs an epoch, and a lost one is noticed when all workers are idle. If both copies of a partition are lost,
the fragment starts again.

`ScheduleSimulationTest` runs 5,000 schedules in about 2 s, on 3 to 8 workers with delays, duplicates, lost steals, kills and false suspicions. They had 36,000
steals, 5,900 restarts and no wrong result; 106 ended in an abort, all after two failures. It catches eight planted errors, the rarest in 1 of 500 schedules. Both
copies of every partition must have each split once.

| Simulated: 100 splits of 0.1 s a worker, speeds of 50 to 100% | 14 workers | 240 | 1,000 |
|---|---|---|---|
| Fixed shares, over the limit | 1.13 | 1.24 | 1.31 |
| Stealing | 1.01 | 1.01 | 1.02 |
| Polls of each worker | 57 | 85 | 90 |

With epochs of 1 s on 240 workers, a kill at 25, 50 and 90% added 3, 6 and 9%. The simulation has no owner work, no bytes and no rebuild of the lost hash tables, so
these are lower bounds.

**What the options cost without a fault.** Each was emulated by storing or copying every block of the hash exchanges, on the five workers above at steady speeds, without
ranges or stealing. The ranges are two runs; they are too noisy to test the limit of 5%.

| Seconds | q07 | q12 | Inherent cost |
|---|---|---|---|
| Nothing | 4.4 to 8.4 | 8.0 to 8.8 | |
| Today's ranges, which mirror a small partial result | 5.8 to 7.5 | 3.8 to 8.5 | A partial block for each stream and epoch |
| Senders retain their blocks in memory | 5.1 to 7.4 | 6.1 to 6.8 | On 240 workers, 550 MB each for q12: 18% of the memory |
| Senders retain them on disk | 5.3 to 8.6 | 11.3 to 13.1 | 11 s on two disks and 22 s on one, against q12's limit of 5 s |
| Each block also goes to its owner's mirror | 6.7 to 7.6 | 6.5 to 11.6 | The links' 3.8 s double, and the mirror needs that memory too |

So a small state, such as a partial aggregate or a top-N, should be mirrored. For a state as large as its input, only retention in free memory can stay within 5%. Without
that memory, scanning again for the lost partitions alone costs nothing before a fault, but about a third of q12's operator time after one, which exceeds the 25%.

## Why a stolen, repeated or lost split is right

In the prototype a split leaves its queue once, under one lock, and its thief runs it or fails the attempt. So none is repeated within an attempt, and a lost one
ends the attempt, which restarts as today. A checkpoint range keeps its buckets, since splits move only within a range and every task must report it. What is left to
argue is that a row may appear on another task. The last column is the rule for epochs, which is designed and not built.

| Operator above the split | Stolen | Repeated after a lost epoch |
|---|---|---|
| Filter, project, expand | Each row is independent. | Its first rows are dropped with their epoch, so even a volatile function counts once. |
| Partial aggregate, rank filter, limited sort, top filter | A later operator merges all tasks' rows. A thief that needs no more rows has its share of the limit. An offset prevents stealing. | They flush at each epoch's end. A threshold needs a repeatable input, as today. |
| Replicated join | Every worker has the whole table, and it tracks no matches. | The same table serves. |
| Co-located join or aggregate in a bucket loop | The thief runs the whole subplan for the bucket, with the bucket's filters. | The bucket is repeated whole, or the rule below applies. |
| The same, for a part of a bucket | Only if the probe path is distributive and its builds are repeatable: no right or full join, no final aggregate, no volatile build. | Then any build gives the same table. |
| A join with a table of the task, a final aggregate or a window, without an exchange | Not stolen. | Their state is an owner's. |
| Right, full and right anti joins after an exchange | The exchange routes the rows as before. They have no second owners. | Match flags are part of an epoch's state. Unmatched rows are emitted after the last commit. |
| Union | As its consumer allows, for each input. | Each input has its own splits. |
| A runtime filter of the task | It lacks the keys of stolen buckets, so their scans run without it. Any scan may ignore a filter. | The same. |
| Global filters, and those of replicated joins | They have all keys. Second owners only repeat some. | They are complete before the probe. |

| Way that rows travel | Why it is right |
|---|---|
| Repartition, gather, broadcast, stripes | The target depends on the row and not on its sender. |
| NULL keys and hot probe rows, which stay | They match nothing, or find their build rows on every task. |
| Lookup, and its fallback | The row stays on the thief, or returns to it. It is stolen only if the operators after the lookup allow that, whatever `keepsPartitioning` says. |
| Table copy | Not stolen: each worker scans all rows. |
| Stored output | Not stolen, since a later fragment may rely on its partitioning. The last fragment's rows are merged or routed again. |
| Second owner | Both owners have all build rows of the key, and each probe row goes to one. It is used only if the join's consumers accept any task, and such tables are not kept for the next attempt. |
| Queued block | It is counted when it is queued, and the protocol assumes no order. |

With stealing forced, `SqlFileTest` (five shapes), half of `RowPlacementTest` with its kills, and `WorkStealingTest` pass; the last two assert that splits moved. The
first two ran before second owners existed. The differential tester compared 550 queries on a new seed, 273 of them with a steal, and none failed; that was before builds in place had second owners.

## The rival for CPU time: co-locating more facts

`sales`, `baskets`, `returns`, `store_prices` and `inventory` were copied into tables that are distributed by `(store_id, week_id)`. The planner needed no change, but
the schema and the queries did: three tables gain `week_id`, `returns` gains `store_id`, and each join on `basket_id` must also equate both. The copies had only the
columns that these queries read. The answers were equal. This is e135abfc on five workers at scale factor 40, cached, in one run on a busy machine.

| Today, and co-located | CPU-seconds | Sent, MB | Memory of a worker, MB |
|---|---|---|---|
| q02 | 52.8, 27.2 | 3,100, 429 | 337, 337 |
| q05 | 16.6, 11.9 | 449, 510 | 299, 295 |
| q07 | 25.2, 22.1 | 1,600, 428 | 356, 343 |
| q11 | 20.2, 21.7 | 991, 429 | 356, 295 |
| q12 | 22.4, 20.3 | 2,200, 0 | 989, 293 |
| All | 137, 103 | 8,300, 1,800 | |

q05 has nearly the same plan in both, so its 28% is the noise, and only q02's CPU time clearly fell. All remaining bytes and most of the memory are the replicated
`lots`, which 240 workers would have to look up. Co-location does not halve the CPU time, but it turns nearly all work into source work, which can be stolen. q12's
bucket loop then holds a final aggregate, so only its whole buckets can.

## What remains, in order

1. **Run epochs in the executor.** Tag blocks with their epoch in place of an exchange for each range, flush at a split's end, and sum the counts over the existing tree.
   The arbiter's split numbers need a task's `partCount` for each bucket. Keep the survivors' tables, and rebuild only the lost partitions.
   Until then, steal only in fragments without ranges, or only in the last range, and only after the last own split. Measure that on many machines first.
2. **Move the owner work of large aggregates.** It is about 0.7 of q12 on 240 workers, where two machines ran at a third of the median speed. An owner's buffered rows could be a split source by bucket, but shipping a
   row takes about as long as aggregating it, so the gain is limited. Ownership that is assigned anew for each slice has no such cost.
3. **Let a thief build only what its part can match,** by the probe range filter on the stolen splits. The price assumes a rebuild of 10% and a latency of 20 ms; measure both.
4. **Let replica holders take their own buckets,** and not only the last one, and poll them first. Use their disks beside the owner's link.
5. **Price second owners and queues in the planner.** A table with second owners is 1.4 times as large as planned. Three open ranges divide the exchange buffers,
   which matters on 240 workers. Blocks on the two-hop route and broadcasts have no queues.
6. **Count a divided bucket as finished only with its last part,** and its builds once. Re-planning reads both counters.
7. Show stolen rows in `EXPLAIN ANALYZE`, which now only flags the operator. Drain a worker on SIGTERM by letting its queue be stolen. Divide large window partitions.

It then deletes `ProbeRanges`, `RangeLoop`, `RangeSequence`, `SharedProbe`, `CheckpointPlanner` and the range identifiers of exchanges (after 1); `DiskLagDetector`, `ReplicaShare`,
`RunDivider` and the `diskLag` paths of scans (after 4); and the restart without a degraded worker (after 2 and 4).

## Commits

| Commit | Content |
|---|---|
| bf726de7, 64c97ed3 | The split interface, on main |
| 967bc136 | Queues and priority |
| 2a014feb | Stealing and second owners |
| 96ec74be | The arbiter and the simulation |
| be54d31f | The parameters and scripts of the measurements, which 777aa0e8 removes |

The optimizations `send_queues`, `receiver_priority`, `work_stealing` and `second_owners` can each be disabled there.
