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
