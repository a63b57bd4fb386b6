# Where the time goes on 240 workers

**Size.** This is not the full size. It is `siltmark-240`, the largest cluster that was available: 240 worker processes on one machine with 32 AMD EPYC
vCPUs, and scale factor 30, which is 1/1000 of the customer's data. A projection multiplies each time by 8. The build is 50552461, the seed 77, and the layout keyed.

```sh
./trivet benchmark queries --profile siltmark-240 --scale-factor 30 --seed 77 --directory cluster --keep-running --runs 1
./trivet cluster status --directory cluster --json > status.json
python journal/where-the-time-goes.py status.json off workload/queries/*.sql    # or: on
./trivet benchmark load --profile siltmark-240 --scale-factor 30 --seed 77 --directory cluster --keep-running \
  --rate 40 --arrivals 200 --traffic-seed 77 --set trivet.buffer_cache=on
```

That script is in commit e135abfc. `trivet benchmark waits` has replaced it ([named-waits.md](named-waits.md)).

## The table

Each query ran alone, three times, and the table has its median run. Times are measured seconds.

- **Limit** is the largest of three times: the query's disk bytes over all 432 disks' rates (691 MB/s), its sent bytes over all links' (2,304 MB/s), and its
  operators' CPU time over 32 cores. It takes this plan's work as given, and counts no seek. A plan that does less has a lower one.
- **Host** is the busy share of the 32 cores. **Queued** is the mean number of each worker's threads that were runnable without a core, from `schedstat`. It is unknown where threads ended meanwhile.
- A **phase** is a fragment. Planning and dispatch precede the first, and the merge of the result follows the last. The builds and the probe of a fragment are not timed apart.
- **Busy** covers the first 90% of the workers. Disk, network and CPU overlap, so they can exceed 100%. **Wait** is the time beyond each worker's busiest resource.
- **Last 10%** gives those 24 workers' busiest resource's time over the others', and how many have one disk. By chance, 5 would.

| Buffer cache | Query | Time | Limit | Ratio | Host | Queued | Phase starts | 50% / 90% / last have finished after | Busy: disk / network / CPU / wait, % | Last 10%: work | One disk |
|---|---|---|---|---|---|---|---|---|---|---|---|
| off | q01 | 2.03 | 1.70 disk | 1.2 | 46% | 0.2 | 0.02 | 1.98 / 2.00 / 2.01 | 88 / 1 / 24 / 12 | 1.03 | 0 |
| off | q02 | 4.63 | 2.23 disk | 2.1 | 77% | 1.1 | 0.03 | 4.55 / 4.58 / 4.59 | 51 / 16 / 41 / 48 | 1.04 | 0 |
| off | q03 | 1.44 | 0.63 disk | 2.3 | 60% | 0.4 | 0.01 | 1.18 / 1.21 / 1.27 | 65 / 1 / 18 / 35 | 1.02 | 1 |
| off | q04 | 1.36 | 0.78 disk | 1.7 | 76% | 1.1 | 0.02 | 1.29 / 1.32 / 1.33 | 68 / 0 / 42 / 31 | 1.03 | 0 |
| off | q05 | 2.70 | 1.77 disk | 1.5 | 63% | 0.6 | 0.02 | 2.64 / 2.66 / 2.67 | 69 / 8 / 32 / 31 | 1.02 | 2 |
| off | q06 | 0.98 | 0.42 disk | 2.3 | 75% | 0.5 | 0.01 | 0.93 / 0.95 / 0.96 | 54 / 11 / 34 / 46 | 1.04 | 0 |
| off | q07 | 4.63 | 2.51 disk | 1.8 | 67% | 0.7 | 0.10 | 4.47 / 4.51 / 4.52 | 58 / 14 / 41 / 41 | 1.03 | 0 |
| off | q08 | 1.74 | 1.41 disk | 1.2 | 43% | 0.2 | 0.01 | 1.68 / 1.72 / 1.72 | 86 / 2 / 15 / 14 | 1.03 | 0 |
| off | q09 | 1.97 | 1.29 disk | 1.5 | 73% | 1.0 | 0.01 | 1.92 / 1.94 / 1.94 | 70 / 6 / 29 / 30 | 1.03 | 0 |
| off | q10 | 0.55 | 0.15 disk | 3.7 | 72% | 0.5 | 0.01 | 0.48 / 0.50 / 0.51 | 49 / 0 / 27 / 51 | 1.03 | 0 |
| off | q11 | 5.38 | 3.38 disk | 1.6 | 78% | 0.8 | 0.07 | 4.76 / 4.79 / 4.80 | 72 / 8 / 47 / 28 | 1.02 | 0 |
| | | | | | | | 4.93 | 0.37 / 0.39 / 0.40 | 24 / 1 / 21 / 74 | 1.00 | 0 |
| off | q12 | 2.94 | 1.49 disk | 2.0 | 76% | 0.8 | 0.02 | 2.85 / 2.87 / 2.88 | 54 / 28 / 38 / 45 | 1.03 | 2 |
| on | q01 | 2.30 | 1.70 disk | 1.4 | 64% | 0.7 | 0.04 | 2.19 / 2.23 / 2.24 | 81 / 5 / 27 / 19 | 1.01 | 1 |
| on | q02 | 4.03 | 1.78 CPU | 2.3 | 87% | unknown | 0.05 | 3.90 / 3.95 / 3.97 | 0 / 19 / 49 / 51 | 0.96 | 0 |
| on | q03 | 0.61 | 0.13 CPU | 4.7 | 64% | 0.8 | 0.01 | 0.41 / 0.44 / 0.45 | 0 / 2 / 34 / 66 | 1.34 | 0 |
| on | q04 | 0.77 | 0.34 CPU | 2.3 | 85% | 1.8 | 0.01 | 0.69 / 0.72 / 0.73 | 0 / 0 / 54 / 46 | 1.00 | 0 |
| on | q05 | 1.32 | 0.60 CPU | 2.2 | 91% | 1.4 | 0.02 | 1.24 / 1.28 / 1.29 | 0 / 18 / 52 / 48 | 1.08 | 0 |
| on | q06 | 0.58 | 0.21 CPU | 2.8 | 77% | 0.8 | 0.01 | 0.52 / 0.54 / 0.55 | 0 / 18 / 43 / 57 | 1.02 | 0 |
| on | q07 | 2.79 | 1.50 CPU | 1.9 | 85% | 1.3 | 0.07 | 2.64 / 2.69 / 2.71 | 0 / 25 / 61 / 39 | 1.02 | 1 |
| on | q08 | 0.52 | 0.16 CPU | 3.2 | 77% | 0.8 | 0.01 | 0.47 / 0.50 / 0.50 | 0 / 7 / 37 / 63 | 1.00 | 0 |
| on | q09 | 1.01 | 0.31 CPU | 3.3 | 80% | 1.1 | 0.01 | 0.95 / 0.98 / 0.99 | 0 / 9 / 35 / 65 | 1.09 | 0 |
| on | q10 | 0.28 | 0.06 CPU | 4.7 | 60% | 0.6 | 0.01 | 0.20 / 0.23 / 0.24 | 0 / 0 / 33 / 67 | 1.16 | 0 |
| on | q11 | 3.83 | 2.00 CPU | 1.9 | 89% | 1.6 | 0.04 | 3.38 / 3.42 / 3.43 | 22 / 14 / 63 / 37 | 1.03 | 0 |
| | | | | | | | 3.54 | 0.24 / 0.27 / 0.28 | 13 / 0 / 29 / 71 | 0.98 | 0 |
| on | q12 | 2.42 | 0.85 CPU | 2.8 | 79% | 1.0 | 0.01 | 2.34 / 2.37 / 2.38 | 0 / 34 / 41 / 59 | 1.10 | 0 |

With the cache on, q01 ran first and still read from disk.

The main job is those joins as traffic: 200 arrivals at 40 an hour beside 20 loads, with the cache on and no ad hoc queries. Every answer was verified. Each build ran once.

| Wait, measured (projected) | Median | 95th percentile | Longest, which bounds the slowest 1% | Busy: disk / network / CPU |
|---|---|---|---|---|
| 50552461 | 0.92 s (7 s) | 4.36 s (35 s) | 10.39 s (83 s) | 1% / 15% / 86% |
| ded4da57 | 0.93 s (7 s) | 4.48 s (36 s) | 11.70 s (94 s) | 1% / 15% / 85% |

## What it shows

- **The 12 queries take 1.7 times their limit without the cache** (30.4 s for 17.8 s), **and 2.1 times with it** (20.5 s for 9.6 s). With the cache, the geometric mean of the ratios is 2.6,
  because the short queries are the furthest.
- **The tail is short:** at most 0.06 s from 90% to the last worker. But exchanges make all workers of a fragment finish together, so a slow worker would show as the others' wait.
- **The last workers had about the same work** as the others, at most 4% more without the cache, and no fault occurred. Workers with one disk are rarely among them.
  With the cache, the last ones of q03 and q10 had 34% and 16% more CPU time, which cost under 0.02 s.
- **With the cache, workers wait mostly for a core.** The host is 82% busy, and about one thread of each worker is queued. Operators use only half of that CPU time (51%).
  The rest is outside them: sockets, messages, garbage collection, compilation and the coordinators. It was not divided further.
- **Without the cache, disks set the limit of every query,** and are 49 to 88% busy in the main phase. Where the wait is high, the host is mostly over 70% busy.
  Waits for a core, for a peer's rows and for a build to end are not measured apart.
- The traffic's 95th percentile is about the time of q02 or q11 alone, the two longest. Its longest wait is 2.7 times that of q11 alone.

## What stands in the way

No speed work was done. The machines are busy, so the next step is less work: first the CPU time outside operators, and then the operators of q02, q07 and q11.
240 JVMs on 32 cores magnify the first, so it should be measured on separate machines before it is optimized. The random layout, overload and faults are not in this table.

# The waits on many machines

**The question.** On `eighth-240`, why are the CPUs idle for two thirds of a heavy join: a slower machine, credit windows, round trips, or the
tunneled network's own limit? `eighth-14` cannot answer it, because there the same joins take only 1.4 times their limit. Windows and messages shrink
with the number of peers, so the run needs all 240 workers, with two cores each.
