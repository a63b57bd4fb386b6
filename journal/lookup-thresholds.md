# Top-N thresholds for remote lookups

## Problem

q11 is the slowest query in both layouts. Its [threshold](top-threshold.md) can drop nearly all rows before the last lookup, but
[lookups](streamed-lookups.md) hold their rows, so it forms late. Each of 240 workers sent 420 early requests to raise it, and a row that
was already pending was sent regardless. In the random layout the search also looked up `baskets` first, for all rows.

## Design

- **Early requests follow the bounds.** An owner gets one if it holds a row whose bound is among the lane's best so far. By arithmetic
  that is about 34 requests for each lookup, and they include the rows that are most likely to be in the result.
- **Pending rows are tested again** just before their request, when the threshold is highest.
- **The search prices the threshold.** Interval arithmetic gives the part of the key's range that the remaining joins can still change.
  Below a quarter, the probe rows are scaled by four times that part, and by at least 0.2. Both constants are guesses. A boundary
  between two joins ends the threshold, which the search ignores.

## Not built

| Option | Why not |
|---|---|
| A speculative threshold from the first rows | Data in the order of the key would restart the query. |
| More frequent polls | Each costs two messages for every worker. |
| Best scores inside requests | A worker hears from most others only near the end. |

## Gain

q11 on `siltmark-240` with seed 61 and the cache on, in three alternating runs on a quiet machine. Every answer was verified. Each figure
is from the third or fourth query of a restarted cluster without an ahead-of-time cache, so compilation inflates all times.
The three changes were measured only together.

| Layout | Seconds before | After | MB sent before | After |
|---|---|---|---|---|
| Keyed | 7.88, 7.47, 7.04 | 6.91, 6.36, 6.42 | 1,504, 1,611, 1,524 | 928, 947, 912 |
| Random | 10.44, 11.21 | 9.96, 9.13, 9.87 | 3,908, 3,874 | 2,365, 2,123, 2,054 |

The first run of the old version reached the benchmark's time limit before its random layout had finished.

The first guess was a third of the time. On 24 workers, with a limit of 100, the bytes fell only from 104 to 89 MB. The likely cause is
that an owner's 16,384 rows fill there before the threshold has formed. Other queries with a limited sort were not timed.

## Other queries

Of the 14 queries with a limit in `workload/queries`, `analyst`, `reports` and `operators`, the price of the threshold changes one plan on 40 workers in the keyed
layout: `reports/d09`. In three alternating runs against `top_thresholds` disabled, which also turns off the pruning, it sent 6 to 7 MB in place of 41 to 48,
and its last run took 0.53 s against 0.64 s.

On those 40 workers at scale factor 5, q11 still sent 174 to 221 MB. Its threshold must exceed the highest shelf price before it drops a row, and with a sixth of
the rows that happens late.
