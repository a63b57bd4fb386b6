# Joins in slices of the stored order

A prototype of the next executor. It is not part of the product: its code is in the commits named at the end. Model-labelled.

## Problem

q02, q05, q07, q11 and q12 of Siltmark build whole hash tables of prices, stock and lots, and then probe them bucket by bucket. The
tables take most of the memory, and nearly every probe misses the CPU's caches. Yet a week of sales meets only one week of prices and a
few weeks of lots. Hand-written C loops ran 3 to 4 times as fast in time order. The goal was half of the CPU time, a quarter of the
memory and no more bytes sent, for any data and without a declaration.

## Result

**The CPU goal is missed.** Slices save memory, and their bitmaps save bytes and some CPU time. Slices alone save no CPU time, and
make scans from disk much slower.

`eighth-14` at scale factor 110 with seed 4409, on an otherwise idle machine with 32 cores. The cache is on, and each figure follows two
warm-up passes. The baseline is `76a33e8e`, whose executor is that of `e135abfc`, and the prototype was on top of it. Each loaded its own
cluster. Three runs of each alternated, and all 30 answers equal DuckDB's. Memory is the busiest worker's peak in one further run.

| | Seconds before | After | CPU seconds before | After | GB sent before | After | MB of memory before | After |
|---|---|---|---|---|---|---|---|---|
| q02 | 7.6, 7.8, 7.9 | 6.0, 6.2, 5.7 | 172, 189, 186 | 132, 140, 131 | 8.9 | 2.7 | 174 | 136 |
| q05 | 2.8, 2.9, 2.7 | 2.3, 2.3, 2.2 | 66, 62, 61 | 52, 52, 50 | 3.4 | 0.7 | 87 | 47 |
| q07 | 6.0, 6.0, 6.3 | 4.3, 4.3, 4.2 | 118, 120, 127 | 92, 99, 96 | 7.2 | 3.7 | 846 | 100 |
| q11 | 6.2, 6.8, 5.7 | 5.2, 5.8, 5.4 | 120, 135, 113 | 113, 114, 110 | 4.1 | 1.7 to 2.7 | 849 | 250 |
| q12 | 5.9, 6.2, 5.5 | 5.3, 5.9, 5.4 | 131, 145, 115 | 114, 130, 120 | 6.2 | 2.4 | 873 | 307 |
| All | 28.5, 29.6, 28.2 | 23.0, 24.5, 22.9 | 607, 650, 601 | 502, 536, 507 | 29.9 | 11.3 to 12.2 | 2,829 | 840 |
| Ratio | | 0.81 | | **0.84** | | 0.41 | | 0.30 |

The baseline pays for checkpoints, and the prototype has none.

### Each change by itself

These are sums over the five queries under `EXPLAIN ANALYZE`, on the same cluster. Equal runs differ by up to 10% in CPU time.

| Each row adds one change | Runs | Seconds | CPU seconds | GB sent | MB of memory |
|---|---|---|---|---|---|
| Baseline | 1 | 27.5 | 568 | 29.8 | 2,829 |
| The new stored order, without checkpoints | 2 | 31.5, 29.1 | 709, 644 | 26.2 | 2,157 |
| Slices, with the old joins and aggregates | 1 | 28.4 | 631 | 29.1 | 531 |
| Fetch joins and dense groups | 2 | 23.1, 24.4 | 509, 512 | 10.2 | 908 |
| Whole fetches | 2 | 23.5, 23.1 | 512, 484 | 11.2, 12.2 | 840, 821 |

- **The stored order gains nothing by itself,** and may lose: the planner chose other plans for q05 and q11. So it is not merged.
- **Slices alone reach a fifth of the memory.** The fetch joins give a part of that back, for the probe rows that wait.
- **Dense groups save only bytes here.** q12 took 105 CPU seconds with slices alone, and 106 to 124 with them.
- **Whole fetches** applied to the lots of q07 and sometimes q11. q07 took 89 and 94 CPU seconds against 107 and 115, and sent 1 GB more.

| q02, q07 and q12, single runs | CPU seconds | GB sent | Most MB of memory |
|---|---|---|---|
| Slices of 1M rows on each worker | 341 | 9.8 | 118 |
| 2M, the default | 330, 342 | 8.8 | 307 |
| 4.2M | 314 | 8.4 | 554 |
| 2M with three open in place of four | 309 | 7.8 | 232 |
| 2M with seven open | 361 | 7.8 | 524 |

The last two rows had another plan for q07. CPU time hardly depends on the slice size, which shows that the tables' size is not the cost.

### From disk

With the cache off, q02 took **33.3 s in slices and 11.8 s without**, in one run each. The likely cause, from reading: a slice reads a short
piece of each column of each bucket, each piece costs a seek, and slices share no read-ahead. The planner's choice ignores that.

### Ownership that follows progress

`eighth-14-variable`, q02, q07 and q12 in all:

| | Seconds |
|---|---|
| No slices | 30.6 |
| Slices with fixed owners | 23.7, 21.4 |
| Owners that follow the scan times | 23.5, 21.8 |
| Fixed owners, with eight slices open | 23.1 |

Moving the owners gains nothing. Once keys are deduplicated, an owner only stores rows and gathers payloads. With the senders' part of the
build that is 11% of q02's CPU time, so a worker at half speed has too little to shed. The rest belongs to whoever scans, and only
stealing scans can move it. Slices still gain more here than on steady cores, because a slow worker owns less work.

### What stands in the way

| q02, CPU seconds | Before | After |
|---|---|---|
| Join with prices and stock, with its exchange | 49.0 | 28.0 |
| Join with lots, with its exchange | 49.5 | 24.9 |
| Scan of sales, joins with baskets and the calendar, projection, aggregate, stock's join | 39.3 | 40.1 |
| Smaller operators, the collector and sockets | 32 | 32 |
| All | 170 | 125 |

The two joins that slices address are halved, and the other 72 s are untouched. Even free joins would give only 0.42. The profile is flat:
on five workers no method has over 7% of q02. A fetch still takes about 25 ns a probe row, against an estimate of 7 to 10. It packs the row,
writes it to memory, reads it back and unpacks it, and one week's payloads exceed the second-level cache. The C loops had no exchange, and no
pass over a vector for each step. Halving needs fewer passes for each row: fused kernels, and one round for all fetches of a slice.

### What failed

| Attempt | Result, on five workers of a busy machine |
|---|---|
| Radix partitions of the waiting rows of dense groups | 8.6 and 8.5 CPU seconds against 8.3 and 9.1. The scatter cost what the misses had. Removed. |
| Joining the waiting rows in the order of their chunks' keys | 10 to 25% of the fetches' time, at about the level of the noise. Kept. |
| Whole fetches of the prices | 19 against 20 to 22 CPU seconds for q02, for 1.7 times the bytes |
| The guess that the time order alone gives most of the C loops' gain | Wrong |

In some profiles of q02, q05 and q11, G1's concurrent marking took 8 to 13% of a worker's CPU time. The buffer cache keeps the old
generation three quarters full of small objects. That was not pursued.

## Design

| Part | Class | What it does |
|---|---|---|
| Stored order | `SourceOrder` | A seal of a table without a sort column samples 32 staged batches. Among the integer columns whose ranges differ between batches, the one that changes least often within a batch leads the sort. |
| Candidates | `SliceRegion`, `RangeTracer` | Follows each join key to a scan on both sides, through projections, aggregates, joins and small tables. It reads only the plan. |
| Ranges | `SlicePlanner` | The workers reduce their page bounds over a tree, and all derive the same slices. The coordinator takes no part. |
| A slice | `Slice`, `SliceLoop` | A small fragment of its own, with one lane and its own exchanges, tables and runtime filters. A worker keeps two for each lane open. |
| Fetch join | `FetchJoin` | Replaces a lookup, a broadcast or a repartition of dense keys. Build rows go to arrays on their owners. A task marks its probe keys in a bitmap, and gets one payload for each distinct key. |
| Whole fetch | `WholeProber` | If the slice has about as few keys as a task has rows, each owner sends its packed array to all, and no probe row waits. |
| Dense groups | `DenseGroups` | A task combines its rows by their rank in a bitmap of the group keys. Owners merge the states in arrays, and only finished groups are hashed. |
| Owners | `OwnerWeights` | Each slice deals its keys in blocks, at least 32 for each task, by weights that may follow the scan times of an earlier slice. |

Each is an entry of `trivet.disabled_optimizations`: `slices`, `residual_slices`, `fetch_joins`, `whole_fetches` and `dense_groups`.
`moving_owners` applies only if forced.

There are two kinds of region.

- **Slices of the scan.** The probe column with the narrowest pages is the *driver*. It need not be the sort column: q05 reads no date,
  and `basket_id` drives it. A slice has a range of the driver, and a range of each other key from the bounds of its pages. A small table
  maps a range to another column, such as days to weeks. A build side is sliced if all slices together read its pages at most three
  times. Every other one is built once and shared.
- **Slices of a key,** where an aggregate or a right join needs all rows of a value. They divide the key's domain equally.

### The stored order before

A section was sorted by its distribution key, so `store_prices` and `inventory` were stored by store, and every page had all weeks.
Keeping the arrival order would not do: a page of one of 1,920 buckets spans 4 million source rows, and a writer's consecutive pieces lie
far apart. Choosing a leading column keeps a total order, so key lookups still read one page. Both replicas have the same batches, and
choose alike. A compaction stages rows in their stored order, and finds the column again. No format changes.

It has a price. A filter on `store_id` alone now skips fewer pages, and `PageSkipping` still assumes the old order.

## Why a slice is exact

Two facts carry everything.

1. **Each probe row is in exactly one slice.** The driver's ranges are disjoint and cover all longs. A row is in its driver's slice if
   each other bounded column is NULL or within that slice's range. Otherwise, or with a NULL driver, it is in the residual slice. These
   are tests of rows, so page bounds only choose the ranges and skip work: wrong bounds would cost time, not rows.
2. **A restricted subplan emits exactly its rows whose column is within the range,** and no row with NULL. A scan filters rows. A filter,
   a projection and an exchange pass the column on. An aggregate does so for a group key, so its groups are whole. An inner join with a
   small table restricts its probe side to the image of the range, and filters its output by the range itself. Without that filter an
   incomplete group could match nothing, but could raise an error.

| Case | Argument |
|---|---|
| Inner, left, semi, anti, mark and single joins | A probe row's output depends only on the build rows with its key. The key is within the slice's range, and all such build rows are built. |
| Right, right semi, right anti and full joins | Only in slices of a key. Both inputs are divided by the same disjoint ranges, so a build row is in one slice with all its matches. A key that may be NULL prevents slicing, if its row would be emitted. |
| `NOT IN` | No join type has a NULL flag: the plan tests for NULLs by other operators, and a join without an ordered key is shared. |
| NULL keys | They match nothing under `=`, so a probe row stays in its driver's slice. `IS NOT DISTINCT FROM` never restricts a build. |
| Late rows | They belong to their driver's slice, whichever load has them. Their wide pages widen no range, and are read by each slice that they touch. |
| Outliers | Before the first slice, each task reads the pages that are not within all ranges that they touch, and finds the residual rows' ranges. This pass ignores runtime filters, which could hide an outlier. |
| Overlapping bounds | A column whose ranges overlap widely restricts nothing. If none remains, the fragment runs as before. |
| Deleted rows | They only widen bounds. All scans read one snapshot, and apply its bitmaps. |
| Volatile expressions | Ranges overlap, so a build row may be computed twice. A build side with a volatile or order-dependent operator on its path is shared. |
| Runtime filters | A sliced join's filter is visible only to the scans of the same slice. Any other scan gets no filter. |
| Where rows are | A slice has all of a task's buckets, so co-location holds. A fetch replaces a repartition only if another exchange precedes every operator that depends on it. Dense groups end in the planned exchange. |
| Duplicate build keys | The owners vote before any probe row is read. After a refusal, the senders replay their build rows into the planned join. |
| Spills | A slice's ordinary operators spill as before, and drain before it ends. A fetch without memory for its arrays refuses, and one without memory for its probe rows takes more rounds. |
| Limited sorts | They stay above the region. The threshold only rises, so it holds in every slice. |
| Deadlock | All tasks start slices in one order, and none ends a slice that another still needs. So the oldest unfinished slice is open everywhere. Fetches have no credits. |

## With 240 workers

This section is arithmetic. [One run on 240 workers](where-the-time-goes.md#the-two-prototypes) gave exact answers, 0.6 of the bytes and about
the same CPU time, but waited for the slowest machine as before.

| For each slice and worker | Messages sent |
|---|---|
| Coordinator, end markers | 0 |
| A fetch join: build rows, request, reply | 3 N = 720 |
| Dense groups: states, finished groups | 2 N = 480, or fewer through the grid |
| A vote, the bounds of the groups, the scan times | 2 each on average |

At 40 µs a message, a fetch join costs a slice 29 ms. A slice therefore has `max(2M, 16,384 N)` rows on each worker: 3.9M rows, or 7 ns a
row for each join. `eighth-240` then has 21 slices of 7 to 8 weeks, with four open. That is a quarter of each table, and the waiting probe
rows add about 250 MB. A worker's bitmap has one key in 28, so a request takes a byte for each key, about a quarter of the keys are
duplicates, and no fetch is whole. The bitmap of q02's prices takes 30 MB. So the gain in memory and bytes will be smaller than on 14
workers. Full-size workers have 16 times the rows, but a week is the finest slice of the prices: 32 open slices of 156 are a fifth.

## Slices as the unit of commit

Not built. A sliced attempt has no checkpoints and is not planned again, so a failure repeats it whole.

- A slice already is what a range was: it has its own exchanges, and their end proves that none of its rows is in flight. Unlike a range
  it does not depend on the layout. Its identity is its ranges, so a later attempt on other workers can skip it, and builds nothing for it.
- The partial aggregate above the region is shared by all slices. For a commit it must be divided by **epoch**, a run of consecutive
  slices. Two epochs are open at once. When its slices have ended, a task mirrors the epoch's output and reports it, as for a range.
- The coordinator stores the slice plan with the first report, because a new attempt would derive other ranges from other replicas'
  shares. It sends that plan and the committed epochs with the next attempt. Its work is one report for each worker and epoch.
- Shared tables are retained or built again, as today. A stolen split takes its bucket's co-located builds of one slice along, which are
  small. A fetch does not care where its probe rows are.

## What remains, in order

1. **Read from disk in long runs.** A run must continue into the next slices of its bucket, and wait in the buffer cache. Until then,
   slice only cached scans, or choose the slice count by the seek time.
2. **Commit by epochs,** as above, and restore re-planning, progress and the moving of tasks. Scans count each page once for each slice,
   and a worker with two tasks does not slice. A fragment that could be sliced loses its checkpoints even if the workers then decline.
3. **Steal the scans of a slice.** Moving owners can then be deleted.
4. **Tell the planner.** It prices and admits the whole tables, and `EXPLAIN` shows exchanges that a fetch has replaced. The sizes in
   `SliceSizes` should follow from the measured cost of a message. `PageSkipping` must learn the new stored order.
5. **Fewer passes:** one round for independent fetches, conditions on packed rows, and payloads in chains without a copy.
6. **Account for all memory.** Messages that wait in a mailbox, parsed page indexes and page bounds are not charged.
7. **Outliers.** The residual slice builds the whole range of its rows, on one lane; it needs a filter of their keys. Outliers in most
   pages widen all ranges, so nothing is sliced; ranges from samples would cure that. One extreme driver value puts all rows in one cell.
8. **Slide the window.** Neighbouring slices share a week, so a quarter of the build rows is built twice, and `returns` is read twice.
9. **More shapes:** text keys, regions within build sides and unions, and probe scans that a runtime filter prunes by their order.
10. Delete ranges, bucket loops within regions, and striped keys.

## Code and tests

`c88e5a5b` has the stored order, and `a247b926` the slices, both on `99523ff1`. `SliceTest` compares 16 queries in five settings with
their unsliced results, on ordered rows, on shuffled keys, and with late rows, outliers, NULL keys and deleted rows. `SqlFileTest` has
three shapes that force slices. No test covers the loss of a worker during a slice, or the stored order through a compaction.
