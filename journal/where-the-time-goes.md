# Where the time goes on 240 workers

Model-labelled. The [first part](#large-workers-on-60-machines) is the executor of e135abfc on many machines, before its redesign. The
[second](#small-workers-on-one-machine) is an earlier run on one machine.

## Large workers on 60 machines

**The question.** On `eighth-240`, why are the CPUs idle for two thirds of a heavy join: a slower machine, credit windows, round trips, or the
tunneled network's own limit? `eighth-14` cannot answer it, because there the same joins take only 1.4 times their limit. Windows and messages shrink
with the number of peers, so the run needs all 240 workers, with two cores each. A second question followed: does either prototype of the next executor cure it?

**The set-up.** 60 virtual machines of 8 cores had four pinned workers each, and one more had the three coordinators. Their network is tunneled through
their own cores, and their processors differ by up to two times. The data is scale factor 1,875, keyed, seed 53: 27 billion rows, and 223 GB for each replica.
It is a sixteenth of the full size, and one second stands for two. The build is f3c88005, before a rebase. Each figure is from one run, with the cache on.
No traffic was run. All of it took 53 minutes, or 434 core-hours.

```sh
trivet benchmark load-parts --url "$URL" --scale-factor 1875 --seed 53    # on every machine, with the throttles off
trivet benchmark queries --directory cluster --profile eighth-240 --scale-factor 1875 --seed 53 --set trivet.buffer_cache=on --warmups 0 --runs 1
trivet benchmark waits --url "$URL" --set trivet.buffer_cache=on --warmups 0 --runs 1 --output-directory waits
```

Generating, loading and the oracle took **248 s**, and 265 s in a second load. With Parquet files and DuckDB they had taken 20 minutes. The one machine that
was sampled had 42 to 60% of its cores idle meanwhile, since a machine sends and then seals one part at a time.

### The table

The first pass of the 12 joins, with cold caches and compilers, took **186 s, or 3.55 times their limit.** All 12 answers equal the oracle's. The limit is the
largest of the plan's disk bytes, sent bytes and CPU time, each over the cluster's total rate; it was CPU for all.

These eight are from the third pass. Their limit counts only the operators' CPU time, over the rates that the workers had measured. The middle columns are percentages of all lanes' time,
for builds and probes together. *Runnable* is the time for which a worker's lanes ran or waited for a core: the median worker's, and the slowest machine's.

| Query | Seconds | Limit | Over it | Builds: 50% / 90% / last done | Probes | Computing | Without a core | Credits | Reply | Input | Finished | Other | Runnable, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| q01 | 3.1 | 1.45 | 2.1 | 1.3 / 1.5 / 2.4 | 3.0 / 3.0 / 3.0 | 44 | 10 | | | 43 | 2 | | 1.6, 2.9 |
| q02 | 31.7 | 9.47 | 3.3 | 15.1 / 19.2 / 27.4 | 31.7 / 31.7 / 31.7 | 28 | 11 | | 20 | 38 | | build 2 | 11.7, 30.8 |
| q03 | 2.2 | 0.31 | 7.1 | 0.6 / 0.6 / 1.1 | 1.2 / 1.2 / 1.2 | 11 | 4 | 1 | | 37 | 47 | | 0.3, 0.9 |
| q04 | 3.1 | 1.64 | 1.9 | 1.2 / 1.4 / 2.5 | 3.0 / 3.0 / 3.0 | 42 | 7 | | | 7 | 45 | | 1.4, 3.0 |
| q05 | 20.6 | 5.47 | 3.8 | 12.2 / 13.4 / 18.3 | 20.5 / 20.5 / 20.5 | 22 | 11 | 47 | | 19 | 1 | link 1 | 6.4, 18.4 |
| q07 | 40.0 | 10.00 | 4.0 | 26.4 / 27.1 / 30.0 | 40.0 / 40.0 / 40.0 | 20 | 10 | 50 | 14 | 3 | | build 2 | 11.5, 29.0 |
| q11 | 11.6 | 4.80 | 2.4 | 7.4 / 8.0 / 10.4 | 11.3 / 11.3 / 11.3 | 33 | 14 | | 17 | 24 | 2 | build 10 | 5.3, 10.1 |
| q12 | 16.5 | 5.10 | 3.2 | 14.7 / 15.1 / 16.3 | 16.5 / 16.5 / 16.5 | 24 | 11 | 40 | | 9 | 9 | link 7 | 5.7, 8.6 |
| All | 128.8 | 38.25 | 3.4 | | | 25 | 11 | 28 | 11 | 19 | 3 | | |

No query waited for a disk or for memory. There is no tail, because the exchanges hold all workers together. Under `EXPLAIN ANALYZE`, q03 sends no rows to the
client; with them it took 15.4 s.

### The causes

1. **The slowest machine sets the time.** In q01, q02, q04, q05 and q11, its lanes were runnable for 87 to 97% of the query. It had the same number of rows as
   all others. One machine needed twice the median's CPU time for a row, and the host took half of another's time. Each ran at about a third of the median
   speed, with all four of its workers. The first was still the slowest 40 minutes later, by then at a quarter.
2. **Removing slow machines is not enough.** With both retired, q02, q05, q07 and q12 took 83 and 79 s in place of 109, still 2.7 times their limit. A machine
   that had not been among the slowest ten then ran at half speed, and set the time of q02 and q05. In q07 about ten ran at 0.7. So speeds have a few far outliers
   and change within minutes. `eighth-14-variable` has no such outlier.
3. **q12 waits for credits without any slow worker.** It took 17 s, while the busiest worker was runnable for 9 s and the links needed 3.8 s. The cause is not
   proved. The suspect is that a sender stops when any of its 231 receivers stalls: each pauses for 10 to 25 ms about six times a second to collect, and the
   network has a long tail. But senders' queues did not help (below).
4. **The collector takes 16% of the CPU time,** in q05 and q12 on one machine. 11 points are G1's concurrent marking, in a heap that the buffer cache keeps 82%
   full. The workers' sockets take another 10%. Both compete with the lanes for their two cores.
5. **The network's throughput is no cause.** `trivet benchmark all-to-all` ran plain sockets among the same 240 processes:

| Each process sends | MB/s: slowest / median | Round trip in ms: 50% / 90% / 99% / longest | CPU seconds of the process for a GB |
|---|---|---|---|
| All that it can, in blocks of 64 KB | 656 / 986 | 0.3 / 0.9 / 731 / 6,200 | 1.0 |
| 25 MB/s in blocks of 32 KB, about as Trivet does | 24 / 25 | 2.9 / 7.5 / 53 / 439 | 5.1 |

The round trips are the median process's. Trivet's heavy joins sent 14 to 34 MB/s a worker, and the profile's links allow 150. The unlimited run favors a machine's
own processes, whose round trips are short, and its bytes were not counted by peer. So it overstates the rate between machines by an unknown factor.

### The two prototypes

q02, q05, q07 and q12 in all, with warm caches. The machines drifted by more than most differences, so compare only within a group, and trust the bytes and the CPU
time more than the seconds.

| Workers | Executor | Seconds | The workers' CPU seconds | GB sent | Computing |
|---|---|---|---|---|---|
| 232, without the two slowest machines | Today's | 83, 79 | 17,100 | 472 | 32% |
| | [Stealing, queues and second owners](splits.md) | 110 | 22,900 | 672 | 28% |
| | Only its queues and priorities | 89 | 16,200 | 470 | 29% |
| 240, with one machine at a quarter of the speed | Today's, in the next row's build | 161 | 17,400 | 470 | 15% |
| | [Slices](slices.md) | 149 | 17,000 | 278 | 15% |

The slices' answers to the five heavy joins equal the oracle's; those of the stealing prototype were not verified here. One further run lost an attempt of 21 s to
connections that were reset, for a reason that was not found.

**Neither prototype ends the waiting.** With slices, the lanes waited for replies for 61% of the time, and the three workers that were waited for most were all on
the slow machine: each slice needs every worker's share of its build rows. Stealing moved only scans, inside today's checkpoint ranges, and added more work than it saved.

### What follows for the design

This is reasoning from the figures above, and has not been tried.

- **A worker at a third of the speed must be able to shed nearly everything:** its scans of both sides, and its ownership. Slices make the owner's part small
  (11% of q02) and can reassign it; stealing moves scans. Only both together cover it. So take slices as the unit of ownership and commit, and steal late, within a slice.
- **Shares should follow the measured CPU rates from the start of a query.** The outliers last for minutes, yet rates above half of the median count as equal, and the
  slow machines got the same rows as the rest. That needs no new executor, and should be worth about the step from 109 to 81 s.
- **Add a profile with an outlier at a quarter of the speed,** and judge by seconds and bytes, not by the ratio to a limit that wasted work raises.
- **Neither halves the CPU time.** That needs fewer passes over each row, and a buffer cache that the collector does not have to mark.

## Small workers on one machine

**Size.** This is `siltmark-240`: 240 worker processes on one machine with 32 AMD EPYC
vCPUs, and scale factor 30, which is 1/1000 of the customer's data. A projection multiplies each time by 8. The build is 50552461, the seed 77, and the layout keyed.

```sh
./trivet benchmark queries --profile siltmark-240 --scale-factor 30 --seed 77 --directory cluster --keep-running --runs 1
./trivet cluster status --directory cluster --json > status.json
python journal/where-the-time-goes.py status.json off workload/queries/*.sql    # or: on
./trivet benchmark load --profile siltmark-240 --scale-factor 30 --seed 77 --directory cluster --keep-running \
  --rate 40 --arrivals 200 --traffic-seed 77 --set trivet.buffer_cache=on
```

That script is in commit e135abfc. `trivet benchmark waits` has replaced it ([named-waits.md](named-waits.md)).

### The table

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

### What it shows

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

### What stands in the way

No speed work was done. The machines are busy, so the next step is less work: first the CPU time outside operators, and then the operators of q02, q07 and q11.
240 JVMs on 32 cores magnify the first, so it should be measured on separate machines before it is optimized. The random layout, overload and faults are not in this table.
