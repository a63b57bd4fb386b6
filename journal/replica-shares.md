# Equal scans on unequal disks

## Problem

With the cache in use, a one-disk worker scanned half a share ([bug 1282](bugs/bug-1282-cached-scans-avoid-one-disk-workers.md)). Half of
its cores' time was unused, and its cache held most of its small share, so its disk was idle too. The other workers had 9 buckets in place of 8.

## Options

| Option | Verdict |
|---|---|
| Equal shares while the hit ratio is high | Rejected on paper. Moved buckets miss, which lowers the ratio and moves them back. |
| Equal shares if all tables fit in the caches | Rejected on paper. It does nothing for `dense-40`, and a cold scan takes 1.8 times as long. |
| **Equal shares, and the other replicas serve the excess of the misses** | Rows follow the cores and reads follow the disks, at any hit ratio. It spends idle link time. |

Local and remote runs alternate within a bucket, since a per-bucket plan has only two buckets in flight. The serving worker does not cache them.
No replica can take writes, so a plan that spills may still choose [shares by disk rate](disk-weighted-partitions.md).

**What failed.** The first version matched the equal shares from scratch, and moved reads in one direction only. The busiest
of 40 workers then read 9.6 buckets against a mean of 8.9. The match now starts from the one by disk rate, so the two also keep over
five sixths of the buckets on the same worker. Reads move in both directions, and every disk is within 5% of the mean.

## Gain

A quarter of `dense-40` (8 and 2 workers, scale factor 7.5) on 10 cores that other work also used; the host's load average was 46 to 136.
Each row is 50 arrivals at 120 an hour, which saturates it, half from `workload/reports`. The pairs alternate `replica_reads` on one cluster.
There were no loads, and the answers were not verified. Busy seconds per answer:

| Traffic seed | Replica shares | CPU: one disk, two disks | Disk: one disk, two disks | Mean wait | 95th percentile |
|---|---|---|---|---|---|
| 11 | off | 0.28, 0.47 | 0.19, 0.51 | 4.6 s | 19.4 s |
| | on | 0.41, 0.42 | 0.41, 0.43 | 3.8 s | 13.9 s |
| 12 | off | 0.29, 0.51 | 0.20, 0.53 | 2.8 s | 9.1 s |
| | on | 0.39, 0.41 | 0.44, 0.53 | 4.3 s | 12.6 s |
| 13 | off | 0.26, 0.51 | 0.24, 0.55 | 3.9 s | 10.3 s |
| | on | 0.41, 0.47 | 0.45, 0.49 | 4.4 s | 11.5 s |
| 12 again, after a restart | on (first) | 0.55, 0.58 | 0.43, 0.49 | 5.3 s | 14.6 s |
| | off | 0.29, 0.51 | 0.19, 0.52 | 4.1 s | 12.4 s |

A one-disk worker now uses 88 to 97% of another's CPU time, against 50 to 59%. Over the first three pairs, the two-disk workers need 13% less
CPU time and 9% less disk time. **The waits show no gain, and were worse in three of four pairs.** Workers on one host share its cores, so an idle one's
go to the others anyway, and the other work on them varied more than the effect. Separate machines should gain up to 11%, which is not measured.

At 40 an hour, 100 arrivals had a 95th percentile of 6.05 s before and 3.82 s after, with the same traffic. That is one pair, and the
host's load average was 71 and 46, so it proves nothing.

## What the tail of `dense-40` consists of

Nearly all of the longest waits are q02, q07, q11 and q12, a sixth of the arrivals. Each plans 23 to 36 MB of the 38 MB that queries may use,
so no two run together. Each runs for 2 to 4 s, and the longest waits have 2 to 5 s in the queue before that. They also evict most of the
cache: q11 and q12 read about 300 MB in every run, and q12 spills 48 MB. Admission was left as it is, since [no other order helped in a
simulation](query-scheduling.md#where-the-waits-of-dense-40-come-from). The rare outliers are [bug 1284](bugs/bug-1284-joins-spill-beside-underestimated-plans.md).
