# Waits under load, before and after the new data path

## Method

`trivet benchmark load` at scale factor 30 with data seed 1, keyed, with the buffer cache on and the result cache off. Each row is **one run**
of 120 arrivals with `--traffic-seed 61`, half of them from `workload/held-out`, on one machine of 32 vCPUs. Every answer was verified,
and none failed. The runs did not alternate, so the ratio is only indicative.

| Commit | Profile | Queries an hour | Median | 95th percentile | Longest | 95th percentile, projected |
|---|---|---|---|---|---|---|
| 4b242d6e | `siltmark-240` | 40 | 2.14 s | 22.23 s | 85.5 s | 178 s |
| 53db1e19 | `siltmark-240` | 40 | 1.04 s | 3.74 s | 27.9 s | 30 s |
| 53db1e19 | `siltmark-240` | 200 | 1.54 s | 8.35 s | 13.9 s | 67 s |
| 53db1e19 | `dense-40` | 40 | 1.43 s | 8.84 s | 21.7 s | 442 s |

Other work used three cores until about a minute into the second row.

## Driving the release

The first run of 4b242d6e was lost. The loader writes to the workers directly, so a newer `benchmark load --url` cannot load new sales
into it, and reports that only after the traffic. The driver was then 4b242d6e with 83f4f07d, which adds `--ad-hoc-directory`. That
cluster had thus run all the traffic once before, which favors it.

## What the rows show

- The release's tail is mostly one held-out query, h09, whose median was 21.3 s and is now 1.35 s. The median of all queries fell by
  2.1 times, and is the better guide to the general gain. The scheduling and cache changes were not measured apart from the data path here.
- At 200 an hour two-disk workers' CPUs are 95% busy and one-disk workers' 64%, with idle disks
  ([bug 1282](bugs/bug-1282-cached-scans-avoid-one-disk-workers.md)).
- The longest wait at 40 an hour is [bug 1420](bugs/bug-1420-stalled-repartition.md).
- `dense-40` misses its 360 s. A run on 8 cores, of 48 arrivals from queries that the changes were tuned on, had suggested 261 s.
- No worker was degraded during the load or the 240 queries, so [bug 1140](bugs/bug-1140-healthy-workers-degraded-on-a-saturated-host.md) did not recur.

## After the fixes of bugs 1281, 1282 and 1420

Data seed 62 and traffic seed 62, on another machine of the same kind, so these rows do not isolate any change's gain. One run each, in this order.

| Commit | Profile, queries an hour | Arrivals | Median | 95th percentile (projected) | Longest | Answers |
|---|---|---|---|---|---|---|
| fd65e904 | `dense-40`, 40; a fault test used 10 cores during the warmup and the first 40 s or so | 120 | 2.68 s | 15.30 s (765 s) | 22.9 s | Verified; see below |
| fd65e904 | The same, undisturbed, with `replica_reads` disabled | 120 | 1.28 s | 7.86 s (393 s) | 16.7 s | Verified |
| fd65e904 | The same with it enabled, beside 240 idle workers | 120 | 1.52 s | 7.94 s (397 s) | 11.3 s | **Not verified** |
| fd65e904 | `siltmark-240`, 40 | 400 | 0.81 s | 3.22 s (26 s) | 6.2 s | **Not verified** |
| fd65e904 | `siltmark-240`, 200 | 120 | 1.10 s | 5.41 s (43 s) | 8.0 s | Verified |
| fd65e904 | `siltmark-240`, 40, cache off | 120 | 1.87 s | 4.70 s (38 s) | 5.4 s | Verified |
| e59e39a3 | `siltmark-240`, 40, on the same cluster after a restart | 400 | 0.68 s | 2.68 s (21 s) | 5.2 s | Verified |
| e59e39a3 | `siltmark-240`, 40, random layout | 120 | 1.45 s | 3.99 s (32 s) | 6.4 s | Verified |

- The drivers were suspended before their verification, to keep the machine quiet. Two were killed meanwhile, one for lack of memory.
- The 200-an-hour and cache-off runs had no warmup passes of their own. They followed the 400 arrivals on the same processes.
- The first `dense-40` run stayed slower than the others after the disturbance had ended. It was the coldest; no other cause was looked for.
- [Equal scans](replica-shares.md) made the workers equally busy, and shortened no percentile of `dense-40`; its median is 19% higher. Workers on one host
  share their cores, so the gain can show only on separate machines, where it is unmeasured.
- No wait resembled bug 1420's 28 s in 920 queries with the cache on. It had occurred once in 240.

**A false alarm.** The first row's check reported 3,801 baskets for one answer of h11, in place of 3,711. The query history showed that it began after a load had
committed its baskets and before it had committed their sales, and DuckDB gives 3,801 for that snapshot. The reference had assumed that baskets
without sales change no answer, which is false for an anti join. It now accepts that snapshot while the load runs. With that answer counted as an
infinite wait, the row's 95th percentile was 17.22 s.

## Ten at once, and a new cluster of dense-40

Data seed 62 and traffic seed 62, on otherwise idle machines with 32 AMD EPYC cores. Every answer was verified.

| Seconds until the last of ten queries ends, in three alternating runs | ded4da57 | 640be65c |
|---|---|---|
| Draw 62 | 32.5, 33.8, 30.1 | 34.3, 34.5, 30.5 |
| Draw 63 | 20.4, 21.0, 20.1 | 20.5, 20.6, 20.0 |
| Draw 64 | 24.2, 23.6, 24.8 | 24.2, 24.3, 22.7 |

| `dense-40`, the first run on a new cluster, once each | Median | 95th percentile (projected) | Longest |
|---|---|---|---|
| ded4da57 | 2.23 s | 12.52 s (626 s) | 18.8 s |
| 640be65c | 2.46 s | 14.69 s (735 s) | 23.1 s |

Both resemble the first run of fd65e904, whose 765 s had been blamed on a disturbance. So the published 397 s was not what the documented command
gives, and the docs now have the new figure. These two runs were on different machines, and cannot show whether the fixes cost the difference between them.
