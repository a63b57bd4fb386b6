# Degraded workers

## Problem

One link of 12 at a hundredth of its rate made a join 27 times as slow, and one disk at a fiftieth made loads 10 times
as slow. A process that signals stopped for 95% of the time kept its full share. All three still sent heartbeats.

## Detection

The options were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Compare the tasks' progress | A hot key looks the same, and backpressure slows all tasks of a repartitioning join alike. |
| Compare ping times | Pings bypass the data queues and the disks. |
| A rate far below the median | It takes a small node for a broken one. The median can also be stale: on a shared host only busy workers get new samples. |
| Far below the median and the worker's own calibration, confirmed by a probe beside two controls | Chosen. It sends no message while rates are normal. |

A stopped thread neither runs nor waits in a run queue, so the CPU meter takes no sample. A timer with a random duration
shows the suspension as lateness that neither the run queue nor the collector explains. With a mean of 250 ms, that thread
cost each worker 0.25% of a core on a saturated host. With 1 s, and 150 ms only after a suspension, it costs 0.05 to 0.09%.

## Reaction

A query treats a degraded worker as a failed one, so it needs no new commit rule: only a complete attempt counts.
A second attempt of the straggler's task alone would need every other task to send its rows again.

The coordinator, not each writer, decides which replica a load gives up. Two writers could otherwise drop different
replicas of one bucket. During the seal it discards nothing, and stops waiting only after the other replicas have answered.

A wrong guess: a spilling query first left a degraded disk only if it kept it busy for 60% of the time. That took 13 s
after the verdict, probably because the probes use the same disk. With 10% it took 1 s.

## Results

Twelve throttled workers on 4 cores of a shared machine. Each figure is one run's time over the healthy median.

| Fault | First statement | Later statements |
|---|---|---|
| Link at 1/100, join | 2.1 | not run |
| Running 10 of every 200 ms, join | 2.9 | 1.08 to 1.14 |
| Disk at 1/50, load | 2.2 | 1.0 |

With the 250 ms timer, the first statements took 1.9, 2.4 and 2.4. The remaining runs also had that timer:

- While 240 other workers saturated the machine, the joins of the CPU case took 4.05, 2.29, 1.53, 1.41 and 1.51.
- A link at a quarter took the join from 2.8 s to 4.7 s, then 2.7 s. Three coordinators agreed within 11 ms.
- A worker that ran 25 of every 100 ms was not degraded, since each worker's share was only a third of a core. Joins took 1.2 times as long.
- Twenty workers on 4 cores ran concurrent joins, spills, hot keys and loads for 90 s, with and without throttles. None was degraded.

## A quarter of the CPU

A spinning probe gave a worker that ran 25 of every 100 ms a quarter of a core, which is more than its share of a shared host. So run time
is now a resource of its own. Its probe sleeps in steps of 2 ms, and sums the lateness that neither the run queue nor the collector explains.
With 24 workers under traffic on 4 cores, it gave 0.19 to 0.25 for that worker and 0.99 to 1.00 for the controls. The verdict came after about 4 s.

| `--scenario`, 24 workers | Median over healthy | 95th percentile over healthy |
|---|---|---|
| `slow-cpu`, `slow-partner`; the first stream as the baseline, 70 an hour | 0.80, 0.74 | 0.63, 0.56 |
| The same; the second stream as the baseline, 100 an hour | 0.99, 1.04 | 0.87, 0.82 |

The first row shows a cold baseline, so the benchmark now discards one stream. Ratios below 1 in the second show that the noise of 40
arrivals on a shared machine exceeds the failure's cost. The others also inherit the two workers' cores, which real nodes would not.
The version without this probe was not run on these scenarios.

## Not done

A CPU whose clock has slowed obtains the same CPU time, so no meter shows it.

An unthrottled write shows no device time, so loads alone do not reveal a real disk that is slow. Timing the syncs would.
