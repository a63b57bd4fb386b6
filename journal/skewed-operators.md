# Skew in aggregates, windows and percentiles

Every row of a key reached one lane. A quarter of Siltmark's baskets have no customer, so a window or a distinct
count by customer waited for one lane, and nothing dropped rows below `row_number() = 1`.

Two setups gave the times below, in seconds. **A** is 8 cores with a quarter of `siltmark-240`: 60 workers at scale
factor 7.5. **B** is 8 cores with two unthrottled workers at scale factor 3. Unless a row says otherwise, old and new
ran one after the other, not alternately, and B varied by about a quarter between runs of the same code.

## The first rows of each partition

| Option | Why not, or why |
|---|---|
| An `arg_min` aggregate | Serves only a limit of 1 without ties, and needs a state for each column. |
| A heap for each partition | An object for each partition, and separate code for ties. |
| **One buffer, with a threshold row for each partition** | One long for each partition rejects most rows. Compaction sorts only partitions that fill the limit, and a limit of 1 needs no sort. |

The filter may emit any row at any time, so it never spills, and the plain window after it keeps the result exact.
`window_top` on B fell from 2.82 to 0.15. On A, n01 takes 1.07 (worst of three 1.14) and n02 5.45 (5.59). Those
include better estimates, and the old code was not run there.

## When a partial step gives up

A step that reduced by less than a fifth let rows pass. A key with 10% of the rows then reached one lane whole. The
step now samples 1,024 of its rows, and keeps working if six share a group.

It also flushes at 6,144 groups if a full table has under 1.15 times the rows per group. That was meant to speed up
`group_decimal38`, whose only reduction is its NULL key, and **gained nothing there** (1.73 and 1.75 on B). It stays
because a step that is kept for one hot key then holds a thirtieth of the memory.

A wrong guess: offering the plan without a partial step whenever the step needed a quarter of the memory. The
estimator cannot see that a `CASE` is mostly NULL, so a05 sent a third of its rows to 30 groups, and was stopped at
40 s on A. A computed key now always gets the step, and a05 takes 4.8 (5.5). As the first query of 60 cold JVMs, it
was still stopped at 35 s once.

Several distinct counts gave each argument its own nullable column. Counted longs now share one: `count_distinct`
sends 243 MB in place of 304, in the same time.

## Percentiles

| Option | Why not, or why |
|---|---|
| A sketch | Inexact. |
| Count each value, and give the sorting aggregate weights | A large group of distinct values still sorts on one lane. |
| **Count each value, and sum the counts in a window** | Needs no operator, and that window can be spread in turn. |

| Query | Sorted | Counted |
|---|---|---|
| `percentile` on B | 1.87 | 0.42 |
| a07 on A, by the switch, two runs each | 7.26 (7.27), with a spill | 5.11 (5.64), with 31 CPU-seconds in place of 23 |
| freight's f19 on `small-5`, one run, limited by disks | 2.11 | 2.08; 890,000 rows become 7,400 before the exchange |

SQL's operators raise an error where `percentile_cont` overflows to infinity, so the last step is an internal function.

## Large partitions

The ranges of [sort-and-window.md](sort-and-window.md) now also cut partitions.

- A sum has no known range. Sampling it needs a pass of its own, so its ranges are the leading bits of its double.
  Large values that differ little therefore share a range.
- For `lag` and `ROWS` frames, copying each range's last rows to the next fails when a range is short or empty. A
  second window over only the rows near the ends has no such case.
- Hot keys among many are filtered from a second scan or a stored copy, and replaced by small numbers. With the original key, the
  estimator would expect millions of totals, and repartition the hot rows to join them.
- Totals over a plain scan read the table twice and store nothing.

**No gain was measured for ranges within partitions.** a27, with 12 partitions, takes 2.26 with them and 2.17 without
on A, whose 8 cores those partitions already fill. The rule counts lanes, which a real cluster has cores for.

## Other changes

| Change | Before | After |
|---|---|---|
| A partial step on each lane, and everything else since `50e50c0`, on B: q12, three alternating rounds | 2.18, 2.17, 2.18 | 1.32, 1.19, 1.38 |
| The same for q04 | 0.46, 0.46, 0.46 | 0.47, 0.44, 0.57 |
| The same for q09, which is slower in the same CPU time, for a reason not found | 0.33, 0.32, 0.31 | 0.39, 0.34, 0.37 |
| Moments updated in place: `statistics` on B | 0.52 | 0.23 |
| A wide key as two words: `group_decimal38` after 8 warm-ups | 1.31 | 0.79 |
| The same on a second machine, after 1 and 3 warm-ups | 1.64 | 1.66 |
| Galloping to a partition's end: `window_global` | 0.27 | 0.27 |
| None: `sum_case` at `7026cb3` and with exact scales | 0.16 | 0.17 |
