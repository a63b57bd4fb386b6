# Replicating a build side

## Problem

A join with a small table needs no exchange of its large input if every worker has the whole table.
That spends memory on every worker, and every link carries the whole table once.

## What it gains alone

`trivet benchmark shapes --variants no_replication --cutoff 2.5` on `dense-40`, keyed, scale factor 30,
at `6cf494d`, on 4 machines with 8 vCPUs over a tunneled network. Median (worst) seconds of three
alternating runs. The search without replication still chooses its own order.

| | q01 | q02 | q05 | q07 | q12 | Geometric mean |
|---|---|---|---|---|---|---|
| Default | 1.89 (1.90) | 5.46 (5.60) | 2.33 (2.41) | 5.88 (5.99) | 5.11 (5.16) | 1 |
| No replication | 3.97 (4.36) | 7.31 (7.62) | 3.95 (4.22) | 6.83 (7.32) | 7.99 (8.00) | 1.54 |

q07 gains least, because it repartitions `sales` for its large tables anyway.

## Replication within groups

With k partitions, each on a k-th of the workers, a table needs a k-th of the memory, and a probe row
stays where it is with probability 1/k. So two partitions halve the table's memory and save half of the
exchange, and four save only a quarter of it. It could win only for a table of one to two times the free
memory. Siltmark's tables are either under 2 MB or over 75 MB as hash tables, against 36 MB for a plan,
so no unfiltered one qualifies. It was not built; this is arithmetic and not a measurement.

A replicated table that does not fit can spill instead, and [segment-boundaries.md](segment-boundaries.md)
has a case in which a disk boundary makes room for two more.

The price of a wrong estimate is in [cardinality-estimates.md](cardinality-estimates.md).
