# JVM options for 240 workers on one host

## Problem

Every worker compiles the same code again, so one CPU-second of JIT work per JVM takes 7.5 s of a
32-core host. In a test that only repartitioned rows on 240 workers, the compiler threads used 252,
149, 170, 137 and 148 CPU-seconds in five consecutive runs, more than everything else together, and a
run that the links allow in 2.5 s took 8 to 24 s. Most of it was C2 on Netty and JDK plumbing.

All figures here were taken on a 32-core host that other builds loaded heavily, so they are CPU
times and good to about 20%. The variants of one table ran at the same time, unless it says otherwise.

## Compiler options

Eight workers at scale factor 1 do the same work per JVM as 240 at scale factor 30. The table has
the CPU-seconds per worker over four rounds of the 12 queries, throttles off.

| Options | C2 | C1 | Lanes, all rounds | Lanes, round 4 |
|---|---|---|---|---|
| Defaults (a separate, earlier run) | 12.3 | 2.1 | 15.2 | 3.0 |
| C1 only | 0 | 1.2 | 19.4 | 3.7 |
| C2 only for the packages with per-row code | 7.3 | 2.0 | 12.9 | 2.0 |
| **The same, with less inlining and later on-stack replacement** | 3.2 | 1.8 | 12.9 | 1.9 |
| The same, without unrolling, unswitching, escape analysis and vectorization | 2.8 | 1.8 | 13.6 | 2.1 |

The launcher uses the bold row for workers with one lane. C1 alone is ahead only in the first round.
The default row's lane times come from a different host load and are not comparable with the rest.

Wrong guess: that plumbing without C2 would make messages much slower. With 32 workers, the event
loops used 10.2 CPU-seconds for a run with C2 and 8.4 with C1 only (consecutive runs). A message's
cost is cache misses and the kernel, not instructions. Netty's `Unsafe` mode and its pooled
allocator changed nothing measurable either.

## Heap

The first heap, 1.5 times `memory_bytes` plus 144 MB, gave 310 MB resident per worker and 79 GB for
the cluster. Live data after a full collection was about 50 MB: the old generation simply fills up
before it is collected. With 100 MB in place of 144, a worker has 250 to 260 MB.

## An ahead-of-time cache: measured, not adopted

| CPU-seconds per worker | Start | Round 1 | Round 3 |
|---|---|---|---|
| No cache | 3.5 | 10.0 | 4.0 |
| Classes only | 2.3 | 9.9 | 4.2 |
| Classes and method profiles | 2.5 | 7.8 | 3.4 |

The start includes 1 s of calibration. The cache was trained on the very queries that were then
measured, which a product may not do, so the last row is an upper bound. A cache must be made by the
JDK that uses it, so a first `cluster up` would have to run a training cluster and then 7 s of
dumping, to save about 8 s of a 240-worker start. [aot-cache.md](aot-cache.md) adopted it later.

## Idle CPU

An idle 240-worker cluster used 2.2 cores just after its start. A heartbeat's round trip costs a
worker about 0.6 ms of event loop time even when compiled, because every cache is cold, and 1.7 ms
while its code is still interpreted. Five workers, scaled to 240, in their first 35 s:

| Version | Cores |
|---|---|
| Three heartbeats a second | 2.6 to 3.0 |
| The same after 2,000 extra rounds, which compile the path (an experiment only) | 0.8 |
| Idle workers send every third heartbeat, calls have no timer, the monitor deflation thread sleeps longer | 1.3 to 1.8 |

Five workers overstate it, because they have not run the 239 handshakes that compile Netty's code.
Warming the path on purpose was rejected: it spends more CPU than it saves in minutes of idling.

## Coordinators, and workers with several lanes

These had default compiler options. In TPC-H's timed runs, which follow one warm-up pass, the compiler still
took 40 to 60% of the workers' CPU time in the short queries, and code that runs once per query was still
interpreted: by default a method is compiled after 200 calls, which is five hours at 40 queries an hour.

Two workers of four lanes on six cores ran TPC-H at scale factor 2, on a new cluster for each row: one pass,
then three runs of each query. The host was shared, and each row is one trial.

| Options | Geometric mean, first pass (s) | Timed runs | q02 |
|---|---|---|---|
| Defaults | 0.350 | 0.149 | 0.195 |
| Workers: C2 only for per-row packages. Coordinator: C1 only | 0.291 | 0.142 | 0.164 |
| Workers: less inlining | 0.298 | 0.134 | 0.171 |
| Workers: all the options of a shared host | 0.278 | 0.136 | 0.208 |
| **Both: less inlining, C1 after 4 calls. Coordinator: a larger initial heap** | 0.243 | 0.108 | 0.083 |
| The same, with C2 earlier on workers and later on the coordinator | 0.216 | 0.117 | 0.087 |

After six more runs of each query, the defaults reached 0.099 and the shared-host options 0.091, so less
inlining costs nothing once warm. Workers with one lane keep the default thresholds, because 240 of them
would each compile thousands of methods that they hardly run.

A worker's initial heap used to equal its maximum. Eight workers with `memory_bytes` of 6 GB then grew to
9 GB each, since the old generation fills before it is collected. The initial heap is now at most four
times the young generation, which changes nothing for small workers.

## Heap and collector of large workers

A heap of 1.5 times `memory_bytes` does not fit a 64 GB node with a pool of 48 GB, and the parallel collector
stops all threads for as long as the live data takes. This replaces the initial heap of the last paragraph.

Two unthrottled workers of four lanes and 6 GB on 8 cores, scale factor 7.5, random layout, cache on. Two extra
queries fill the pool: an aggregate of 228M groups, which spills, and a self-join of 228M rows. Each row is one
cluster start, with the mean seconds of two runs after a warm-up. Pauses include the time to reach the safepoint.

| Collector | Aggregate | Join | q01 | q02 | q07 | q11 | Longest pause (ms): Siltmark; all | Resident over `memory_bytes` |
|---|---|---|---|---|---|---|---|---|
| Parallel, 1.5 times the pool | 32.4 | 12.3 | 0.87 | 1.86 | 1.32 | 2.67 | 500; 1,127 | 1.57 |
| **G1, 1.17 times** | 28.0 | 7.7 | 0.71 | 1.53 | 1.25 | 1.63 | 30; 536 | 1.23 |
| ZGC, the same heap | 21.9 | 9.3 | 0.80 | 1.61 | 1.23 | 1.63 | 5; 178 | 1.28 |
| Shenandoah, the same heap | over 60 | 21.4 | 1.91 | 2.47 | 1.81 | 2.26 | 2; 569 | 1.24 |
| G1, a later build whose aggregates have no array over 1M groups | 29.7 | 7.8 | 0.76 | 1.59 | 1.41 | 1.79 | 21; 468 | 1.23 |

Shenandoah's join spilled and its queries used half the cores, so that start probably had other plans, and its
times say little about the collector. ZGC has the shortest pauses, but exceeds 1.25 times the pool, was a fifth
slower on the large join, and gets huge pages only where shared memory has them, which is not the default.

The long pauses come from large arrays, not from marking. Allocating and copying an array of several hundred MB
cannot be interrupted, and delayed safepoints by up to 620 ms; an earlier build once paused for 1,480 ms. Sorts
still have such arrays. The parallel collector's first aggregate spent a third of its CPU time in the kernel,
clearing new pages. The heap now never shrinks, so each page faults once. `-XX:+AlwaysPreTouch` is not the default,
because it commits all memory of every worker of a development cluster.

## Longer pauses of the event loop: rejected

60 workers on 8 cores, with 3 MB of exchange buffers for the block size of 240, ran q02, q05, q07, q11 and q12. Of
their CPU time since the start, lanes took 44%, event loops 23%, C2 13% and C1 11%. The event loop's profile is
flat, and two thirds of it is Java code. Pausing it for up to 32 ms in place of 8 saved 6% of the queries' CPU
time, but they took 14% longer. One trial each, and the second was partly profiled.

## Compiling without uncommon traps: rejected

Wrong guess: that new queries keep the compilers busy because they deoptimize the kernels. Four one-lane workers ran scale factor 0.5
without an ahead-of-time cache, on a loaded machine, once for each row. The cells are CPU-seconds of the compilers, and of the lanes.

| Options | First pass | Second | First pass over `reports` |
|---|---|---|---|
| Defaults | 14.0, 12.8 | 3.4, 3.7 | 3.0, 4.0 |
| `PerMethodTrapLimit` and `PerBytecodeTrapLimit` 0 | 14.1, 13.4 | 4.4, 5.6 | 3.1, 5.2 |
| The same without type profiles | 12.1, 11.6 | 3.4, 4.6 | 2.2, 4.6 |
| Both limits 1 | 11.9, 10.5 | 3.9, 3.6 | 3.6, 4.2 |
| Defaults again | 11.9, 10.6 | 3.9, 3.7 | 3.4, 4.5 |

## Inlining on large workers

A profile showed `VarHandle` accesses that `-XX:MaxInlineLevel=6` had kept from being inlined, and the limits had been chosen for 240 small
JVMs. The guess that large workers would gain from the JVM's defaults was wrong. These are q02, q05, q07, q11 and q12 in all on `eighth-14`, at
scale factor 110 and seed 7, cached, in their second pass after a start. The two versions ran alternately on a quiet machine, with verified answers.

| Inlining | Seconds | CPU seconds of all nodes |
|---|---|---|
| **Limited, as before** | 33.5, 32.7, 32.5 | 728, 682, 690 |
| The JVM's defaults | 35.2, 33.8, 34.9 | 754, 739, 764 |

The first pass was 19 to 29% slower with the defaults. The third pass, which measures only the operators, was no faster either.
