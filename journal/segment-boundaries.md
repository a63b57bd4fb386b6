# Cutting a segment, or spilling a fraction

## Problem

When a pipeline's hash tables do not fit together, the plan can spill part of some joins, or store an
intermediate result and start again with empty memory. All runs here are at scale factor 30 in the random
layout, on 4 machines with 8 vCPUs over a tunneled network.

## The executor did not spill what the planner priced

The first runs on `dense-40-12mb` took far longer than predicted. The planner had kept `lots` resident for
q07, where the probe input has 305M rows, and spilled two later joins, where it has 120M. But all builds
run at once, and the pool refused whichever asked last, so `lots` spilled too.

| Change, each added to the last (one run each) | q07 predicted s | q07 measured s | q02 predicted s | q02 measured s |
|---|---|---|---|---|
| Before | 10.6 | 28.1 | 17.5 | 23.9 |
| A join that is planned to spill gets a memory limit; inputs that overflow together are priced | 11.7 | 20.2 | 19.9 | 25.9 |
| Its eight spill buffers, and the slack of its limit, count as held memory | 12.6 | 13.5 | 22.0 | 23.6 |

The second step first charged only the overflowing fraction. A plan without a boundary was then priced at
12.9 s and took 27.8 s, so an overflow now costs a whole further spill. Other changes to the engine landed
between the rows.

The limit has a cost: if the other tables turn out smaller than estimated, the join still spills.

## What stored boundaries gain alone

`--variants no_stored_boundaries` at `6cf494d`. Median (worst) seconds of three alternating runs.

| Profile | Query | With boundaries | Only spilling | Ratio |
|---|---|---|---|---|
| `flash-40-12mb` | q07 | 8.15 (8.29) | 12.77 (14.83) | 1.57 |
| | q02 | 12.00 (12.03) | 11.44 (11.50) | 0.95 |
| `dense-40-12mb` | q07 | 13.62 (14.22) | 15.92 (16.54) | 1.17 |
| | q02 | 26.22 (26.81) | 25.06 (25.92) | 0.96 |
| | q12 | 8.50 (8.91) | 8.28 (8.42) | 0.97 |

The guess was that boundaries would win widely at 12 MB. They do not, once spilling is planned: a boundary
before one join writes the same rows as spilling all of that join. It wins where one write frees memory for
several joins, or where it stores a small build side so that its own table is gone before the large probe
begins, as for q07. For q02 the model overrates it by a few percent.

## A boundary that frees memory for replication

None of the 12 queries gets a disk boundary on a profile where its tables are all resident, because
`dense-40` writes and rereads a row in about seven times the time in which it repartitions it.
`workload/boundaries/b01.sql` on `flash-slow-link-40` was constructed to be such a case. A first version with
two large tables had no boundary: spilling part of one replicated table was as cheap. With four, the boundary
takes 7.44 s (8.15), spilling 8.02 s (8.13), and repartitioning over 32.8 s. So the boundary beats the plan
that keeps everything in memory by over 4x, but the best plan without a boundary by only 8%, which is within the
spread of the runs.

## Rescanning in two passes

A second pass over the columns of `sales` costs about 2 s on `dense-40`, against 6 to 10 s for spilling its
rows once. But a pass halves only the tables of one join key, and q02, q07 and q11 each have three large
tables on different keys, so halving them all takes eight passes. It was not built; this is arithmetic.

## An unexplained slow period

On `single-disk-40-12mb` at `a6f3753`, eight consecutive queries took about three times as long as the same
plans before and after them: q02 took 117 to 128 s, and then 39 and 42 s. No node was restarted, no failure was
logged, the measured rates were right, and the CPUs were idle when sampled. The period ended before a thread
dump was taken, so it is not known whether the machines' network or Trivet caused it. It did not recur on any other
cluster. The worst runs of q07 with other profiles' plans, 58 and 88 s, fall into it.
