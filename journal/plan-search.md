# The plan search and its cost model

All times here come from a 32-core host that ran other jobs, often with a load average above 100. Byte
counts are exact; times of disk-bound runs are close, and CPU-bound ones are too high.

## Problem

Order, build side, distribution and boundaries depend on each other, and a work vector per node and
candidate would make ten tables too slow to plan at 1,000 workers.

## Design

Rows lie on one of a few sets of lanes: the scan lanes, the hash lanes, the first n, or every worker.
For each set, the highest share over rate is computed once per query, so a vector is four numbers. That
takes the sum of maxima for the maximum of sums. It is exact when the same workers are the busiest in
both sets, and otherwise too high. Planning q07 (ten tables) took 15 ms warm at 240 workers and 27 ms at
1,000, on synthetic statistics; the first plan for 1,000 workers took 157 ms, which includes assigning
the buckets.

A candidate keeps its last pipeline open, so that later stages overlap with it. Dominance compares the
time if the plan ended now, if it became network-bound and if it became CPU-bound.

## Predictions

`dense-40`, random layout, scale factor 30, one `EXPLAIN ANALYZE` each. The CPU constants were first
guesses and were left as they were:

| | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 | q11 | q12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Predicted s | 2.42 | 6.28 | 1.89 | 2.92 | 2.93 | 0.78 | 4.84 | 2.38 | 1.78 | 0.39 | 31.4 | 6.74 |
| Measured s | 3.00 | 6.96 | 1.01 | 2.90 | 3.20 | 0.93 | 5.51 | 2.03 | 2.38 | 0.40 | 58.7 | 4.65 |

q03 skips pages by `lot_id`, which follows the sort column; the model knows only the sort column itself.
q09 reads `product_id` too, because `lot_id` is stored relative to it. q11 is in
[late-lookups.md](late-lookups.md).

## What each setting gains alone

`trivet benchmark shapes --profile small-5 --scale-factor 1 --cutoff 0`, keyed layout, median (worst)
seconds of three alternating runs:

| Variant | q01 | q03 | q06 | q10 | Geometric mean over default |
|---|---|---|---|---|---|
| default | 3.50 (3.56) | 1.57 (1.69) | 1.10 (1.74) | 0.77 (0.80) | 1 |
| `right_deep` | 3.10 (3.64) | 1.64 (1.70) | 1.36 (1.38) | 0.65 (0.85) | 0.99 |
| `repartition` | 4.60 (5.44) | 1.56 (1.63) | 2.47 (2.80) | 1.12 (1.34) | 1.44 |
| `uniform` | 5.01 (5.05) | 2.29 (2.40) | 2.29 (2.72) | 1.11 (1.14) | 1.58 |
| `no_filters` | same plan | 2.60 (2.60) | 2.51 (2.51) | 2.17 (2.21) | 1.81 |
| `published` | 7.28 (7.41) | 4.48 (4.71) | 3.69 (3.92) | 3.82 (3.83) | 3.15 |

With ample memory the shape gains nothing: these queries wait for the disks. Uniform shares leave the
busiest disk at 1.60 to 1.66 times the mean, and measured shares at 1.02 to 1.05.

q02 in the random layout took 5.52 s (5.89) and sent 77 MB. As one repartitioning pipeline it took
11.1 s (11.9) and sent 413 MB. With every join on disk it took 30.2 s (30.3) and moved 380 MB on the
disks instead of 52. With 12 MB of memory the shape does matter: the default took 5.9 s (9.4), and
`right_deep` and `segmented_by_memory` were both stopped at 17.8 s.

## Wrong guesses

- Runtime filters first scaled all of a pipeline's work, message costs included. The search then
  repartitioned 33,000 rows over 240 lanes to earn a global filter, instead of replicating 1,643.
- A phase's latency was inside the maximum over concurrent builds, where it hid real work: TPC-H q05
  repartitioned a table that was already co-located.
- Boundaries were meant to be chosen by cost under `segmented_by_memory` too. On small data a spill
  always beat a fragment's fixed cost, so the strategy never cut. It now cuts by the published rule.
- A partial aggregate was planned whenever it would reduce in unlimited memory. With 12 MB, q12 then
  shipped unreduced rows with 64-bit sums: it was predicted at 50 s, took 11.1 s, and lost to
  `segmented_by_memory` at 9.3 s. The search now also prices the plan without the partial step; that
  was not measured again.

## The speed of a core

The CPU constants came from one machine, and a worker's measured CPU rate counts cores and not their
speed. On 4 machines with 8 slower vCPUs, `dense-40` in the random layout was predicted with a median error
of 28%, nearly always too low: q02 at 5.4 s for 8.8 s.

| Option | Why not, or why |
|---|---|
| Time a fixed kernel during calibration | Misses the cost of sockets, cache misses and a changed operator. |
| Scale by measured over predicted elapsed time | Would blame the CPU for queueing and for slow disks. |
| **Scale by measured over predicted CPU time, the median of nine queries** | Built. |

With the factor, and with other constants changed too, the median error over 150 cases is 19%. `dense-40` in the
random layout did not improve (32%), on a run in which the tunnel between the machines, which no rate describes,
limited the exchanges. The factor's gain was not measured alone.

One factor cannot correct single operators. Spilling costs more CPU than its constants say, so after a few
spilling queries the factor is too high for the others: with 12 MB, q07 was predicted at 19.3 s and took
13.6 s. The factor also makes a plan depend on the queries before it, where two shapes are close.

## Planning time

On synthetic statistics and a busy host, warm, q07 took a median of 49 to 87 ms at 240 workers and 55 to 59 ms at
1,000. With 4 MB of memory, where the plan spills and is searched twice, it took 112 to 137 ms and 70 to 133 ms.

## The remaining regret

`right_deep` wins all five of the 150 cases that are not close, each time against a bushy default.
The guess is that a further phase takes much longer on 240 workers, or over a tunnel, than the 10 ms at which it is
priced on any cluster. That may also be what keeps q01 from the full gain of measured shares. Pricing it by worker
count is the next thing to try.
