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
dumping, to save about 8 s of a 240-worker start. It is the next thing to try for cold queries.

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
