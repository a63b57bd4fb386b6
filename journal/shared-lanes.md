# One task a worker, on all lanes

## Problem

Each core ran an instance of the plan of its own. On two workers with 16 cores and rotating disks, the 12 queries
took 23 to over 150 s at scale factor 30. Three causes were the executor's: with 8 buckets a worker half of the
lanes had no rows, one lane built each replicated table, and exchange streams grew with the square of the cores.

## Options

Only the last was built; the figures of the others are calculated.

| Option | Why not |
|---|---|
| More buckets, each taken from a queue by one lane | The simplest. But seeks grow with buckets: q10 reads 10 columns, and 128 buckets at 8 ms are 3.4 s on three disks. Sixteen lanes that each read 8 columns in 8 MB runs also need 2 GB of buffers, where 0.6 GB exist. |
| Keep an instance for each lane, and share some tables | Every operator would have two modes, and streams would still be between lanes. |
| **One instance (task) a worker, whose pipelines run on all lanes** | The planner, exchanges and restarts keep their logic, with a worker in place of a lane. A final aggregate or a window needs a local exchange. |

A pipeline takes a list of sinks, one for each lane. With one lane there is no extra thread or copy.

## What it gained

The change was not measured by itself: long disk runs, shared tables and 32 buckets all need it, and landed within
minutes of it. `real-node-2`, keyed, seconds:

| Build | Scale factor | Geometric mean | q02 | q07 | q11 | q12 |
|---|---|---|---|---|---|---|
| 1c185e3: this, format 2 and long runs; tables built behind a lock; busy machine, one run | 30 | 4.0 | 7.0 | 9.0 | 19.1 | 10.6 |
| c68f682: parallel builds; busy machine, one cold run | 125 | 10.3 | 23.6 | 23.5 | 35.4 | 25.1 |
| dd3f90b2: all of the data path; three runs | 125 | 7.9 | 13.9 | 16.4 | 23.3 | 9.3 |

The local exchange first made q12 slow, because all raw rows crossed it. Each lane now aggregates first.

## A wrong guess

q07's probe took 17.7 s for 12.2 s of disk time, so the two buckets in flight seemed to read and compute in step,
and a third was planned. Samples of `system.worker_usage` every 0.5 s showed the disks 100% busy during the probe.
The idle time was before it: 4 s on one or two cores while the first large tables were built. It was gone in the
next run of the same process (22.0 s, then 16.9 s), which points to first-touch page faults of the growing heap.

## What remains

The disks need 5.9 s (geometric mean) for the bytes alone. The one-disk worker's disk idles for about 2 s in q07 while
the other still sends its part of a replicated table. Next: fewer stored bytes, and reading the probe side ahead
into free pool memory during builds.

## CREATE TABLE AS

Workers could stream rows into the load while the query runs, but a restart would then have to take rows back out.
They store their outputs as for any query, and send them after the attempt has committed. A failure in that step
begins a new load. Three columns of the 1.27 billion rows of `sales` took 19 s without throttles (one run).

## Queries that the planner had not seen

The even-numbered `analyst` and `freight` queries first ran after all planner work, on 8 cores with a quarter of
`siltmark-240`'s workers and data (one warm run). The 15 analyst queries took 1.2 to 11.4 s. Eight of the 10 freight
queries took 4.3 to 15.1 s; f08 spilled and took 58.7 s, as predicted, and f20 was stopped at 90 s. Neither is analysed.
