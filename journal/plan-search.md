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
