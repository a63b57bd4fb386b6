# Scheduling concurrent queries

The first version admitted six queries per coordinator, so three coordinators could reserve each
worker's memory three times. Disks and links served a request by its arrival plus the query's
predicted time. Cores had no order at all.

## Admission by the leader

Writing each grant to the Raft log would cost a commit for every query, and a crashed coordinator's
grants would still need a lease to end. So nothing is logged. Each coordinator reports all its queries
to all coordinators, on every change and four times a second. A new leader thus knows every
reservation at once. It grants only when no live report still names another leader, which closes the
one race: a grant of the old leader that is still in flight.

## Which order: a simulation

A one-server queue with the 12 queries' single times, 30,000 Poisson arrivals and predictions that are
off by 25%. Projected seconds, as median / 95th percentile / q10's 95th percentile:

| Order | 40 an hour | 80 | 110 |
|---|---|---|---|
| Fair sharing | 20 / 96 / 10 | 27 / 157 / 20 | 43 / 274 / 36 |
| Arrival | 20 / 86 / 52 | 28 / 128 / 112 | 52 / 209 / 194 |
| Arrival plus predicted time | 17 / 86 / 9 | 22 / 124 / 61 | 35 / 202 / 149 |
| Least remaining work | 17 / 86 / 4 | 17 / 116 / 5 | 20 / 166 / 6 |
| The same, less 0.1 times the age | 17 / 86 / 6 | 19 / 114 / 8 | 22 / 172 / 14 |
| The same, less the age | 17 / 86 / 21 | 24 / 120 / 63 | 39 / 202 / 149 |
| The same, less half the time spent waiting | 17 / 86 / 5 | 20 / 121 / 25 | 28 / 199 / 110 |

At 40 an hour no order changes the 95th percentile, which is the longest query's own time. The order
decides the short queries' waits, and the tail at higher rates.

All workers must agree on the order, or each query waits for the worker that serves it last. So the
leader gives each running query a rank, and sends a new one only when the order changes.

## Shortest first against fair sharing, measured

Each line is one 8-vCPU machine with `siltmark-240`'s data and rates per worker, keyed, cache off, and
its own traffic seed. The policies ran one after another on the same arrivals. Measured seconds, as
median / 95th percentile / longest / q10's 95th percentile:

| Workers, rate, arrivals | Fair | Least remaining work, less 0.1 times the age | less the age |
|---|---|---|---|
| 40, 120, 60 | 3.89 / 10.4 / 18.3 / 0.82 | 2.19 / 12.9 / 20.9 / 0.86 (first) | |
| 40, 120, 60 | 2.45 / 9.8 / 14.3 / 1.41 (first) | 2.16 / 7.8 / 15.1 / 1.26 | |
| 40, 120, 60 | 2.40 / 5.6 / 7.8 / 1.17 | 2.01 / 6.6 / 8.0 / 0.55 | |
| 40, 120, 90 | 2.88 / 12.3 / 22.5 / 1.32 | 2.56 / 13.3 / 28.5 / 1.24 (first) | 1.87 / 9.4 / 12.9 / 1.07 |
| 40, 120, 90 | 2.45 / 8.9 / 10.3 / 2.05 (first) | 1.92 / 7.3 / 13.8 / 1.63 | 2.15 / 6.7 / 8.0 / 2.37 |
| 40, 120, 90 | 2.57 / 7.6 / 10.7 / 1.23 | 2.08 / 7.0 / 11.2 / 0.61 | 2.27 / 7.2 / 8.9 / 1.28 (first) |
| 60, 90, 60 | 2.30 / 9.0 / 12.6 / 1.00 | 2.56 / 7.6 / 13.4 / 0.52 (first) | 2.02 / 6.1 / 8.3 / 0.52 |
| 60, 90, 60 | 2.50 / 13.9 / 22.9 / 4.11 (first) | 2.06 / 7.3 / 17.2 / 1.18 | 2.29 / 7.8 / 14.6 / 2.55 |
| 60, 90, 60 | 3.04 / 25.3 / 30.4 / 2.03 | 2.48 / 24.5 / 36.4 / 0.86 | 3.25 / 20.9 / 30.3 / 3.38 (first) |
| 60, 90, 60 | 6.44 / 20.3 / 30.3 / 6.74 | 3.96 / 12.7 / 15.9 / 2.27 | 4.70 / 12.7 / 14.6 / 3.25 |

A flaw of this experiment: a cluster's first run, marked above, used up to a quarter more CPU than its
later ones, because the JIT compiler was still at work after two warmup passes.

Shortest first had the lower median in 9 of 10 lines and the lower 95th percentile in 7. The
simulation had promised more, and was wrong about aging: with three resources, a long query that is
held back on the disks also leaves the links idle. Fast aging had a lower 95th percentile than fair
sharing in all seven lines, and always a shorter longest wait than slow aging, but it often doubled q10's
wait: a long query that is nearly done has a large age although it has never waited. The adopted rule
ages a query only by the time that it has waited, at half the rate. It was chosen from these runs and
the simulation, and measured only afterwards:

| 240 workers on six machines, 100 an hour, 120 arrivals, cache on | Median | 95th percentile | Longest | q10's longest |
|---|---|---|---|---|
| **Shortest first** | 3.97 s | 19.2 s | 34.7 s | 4.5 s |
| Fair sharing | 6.32 s | 32.8 s | 54.3 s | 5.9 s |

That is one run each. On 240 workers fair sharing also costs work: 11% more CPU time and 22% more link
time per answer. The aging rule was not compared with the two earlier ones on a cluster, and q10's
4.5 s suggests that a slower rate would serve short queries better in a burst.

## How many queries to run at once

Ten queries at once on 240 workers, on four 8-vCPU machines over a tunneled network, one run each:

| A query starts if fewer than this many running ones outrank it | Median | Last |
|---|---|---|
| 1 | 9.8 s | 61.6 s |
| 2 | 8.0 s | 54.3 s |
| **3** | 9.6 s | 56.3 s |
| 6 | 13.0 s | 80.2 s |
| Fair sharing among six | 62.1 s | three queries failed |

One query leaves resources idle, and six divide the exchange buffers into more and smaller messages.
Under fair sharing the saturated tunnels dropped packets until connections timed out; that commit's
failure detector did not yet extend its timeouts under load. On 40 and 60 workers, 2, 3 and 6 were
within the noise of each other.

## Priorities on the cores

The JDK's scheduler has no priorities, so an outranked thread defers at the end of its time slice.

**The first version livelocked.** It polled with `Thread.yield()` while a more urgent thread was
runnable. In JDK 25 a carrier keeps taking tasks from the queue that the yielding thread re-enters,
and never looks at the queue into which the event loop has put the thread that it woke. The tests,
with many carriers, passed; the first concurrent run on one-carrier workers hung. A deferred thread now
parks for a millisecond, and a running one parks briefly every 20 ms if others are queued.

What the two smaller mechanisms gain alone, as median / 95th percentile / q10's 95th percentile:

| Without | Cluster | With | Without |
|---|---|---|---|
| CPU priorities | 60 workers, CPU 93% busy | 3.96 / 12.7 / 2.27 | 4.63 / 15.2 / 1.89 |
| | 60 workers, CPU 61% busy | 2.06 / 7.3 / 1.18 | 2.03 / 7.0 / 0.99 |
| | 40 workers, CPU 50% busy | 2.01 / 6.6 / 0.55 | 2.06 / 6.9 / 0.58 |
| Serving a long disk request in parts of 32 ms | 40 workers, first machine | 2.14 / 12.0 / 0.56 | 2.41 / 13.3 / 1.00 |
| | second machine | 2.04 / 6.6 / 0.94 | 2.07 / 7.2 / 0.88 |
| | third machine | 2.00 / 7.5 / 0.61 | 1.99 / 7.1 / 0.76 |

CPU priorities gain only where the cores are the limit, and on a shared host they cannot order threads
of different workers. (The runs with parts admitted two queries where the others admitted three.)

## Planning with what other queries leave

`trivet.load_aware_planning` prices the resource for which the running and queued queries have the
most predicted work at up to twice the others. On the 240-worker traffic above it gave a median of
3.65 s against 3.97 s and a 95th percentile of 19.3 s against 19.2 s, in a later and so warmer run.
That is no gain, so it is off. CPU was the limit, and the plans with the fewest exchanged bytes are
probably also those with the least CPU time.

## Headroom under concurrency

On `dense-40`, two runs each lost one q11 to SQLSTATE 53200: a spill buffer of 64 KB did not fit in a
pool that was 99.9% full. A hash table's build may use all of the pool's headroom for a moment, which
is the likely cause; it was not observed directly. A working set now waits up to 2 s for memory. One
of the two failing runs was repeated and passed, as did 40 further queries.

## Where the waits of dense-40 come from

40 workers at scale factor 30 ran on 8 cores, with a quarter of `dense-40`'s rates and arrival rate, so 4 s stand for 1 s of the
profile. The traffic was 48 arrivals, half from `workload/reports`, with no loads and no verification. Other work used the
machine's other cores. Planning took under 0.1 s. Nearly every long wait was for the memory of a large query, above all of the two
that [spilled needlessly](bugs/bug-1201-full-radix-buffer-spills-all-rows.md).

| One run each, same arrivals | Mean | Median | 95th percentile | Disk MB an answer | CPU-seconds an answer |
|---|---|---|---|---|---|
| Before | 9.7 s | 6.0 s | 28.7 s | 531 | 26.5 |
| Without those spills, and with [the larger cache and evictions priced at 0.3](buffer-cache.md#the-cache-in-the-pools-headroom) | 7.8 s | 5.1 s | 20.9 s | 329 | 29.1 |

A fluid simulation then used each query's measured CPU, disk and planned memory, for 6,000 arrivals. Median / 95th / 99th percentile:

| Policy | 40 an hour | 58 an hour |
|---|---|---|
| As before | 3.8 / 21.7 / 35 | 8.0 / 42.7 / 62 |
| **A query passes a blocked one, if both will fit** | 3.6 / 21.6 / 35 | 7.2 / 38.8 / 59 |
| Any query that fits passes; it can starve a large one | 3.6 / 21.2 / 36 | 6.5 / 37.6 / 65 |
| No aging | 3.5 / 21.1 / 38 | 4.7 / 34.5 / 87 |
| Aging at 0.1 | 3.5 / 21.4 / 38 | 5.0 / 39.6 / 82 |
| Exact predictions | 3.7 / 21.3 / 36 | 7.9 / 43.5 / 63 |
| A query starts only if none outranks it | 3.9 / 23.8 / 37 | 11.1 / 57.6 / 81 |
| Unlimited memory | 3.4 / 20.5 / 32 | 5.0 / 34.0 / 50 |

So at 40 an hour only less work lowers the 95th percentile. Exact predictions gain nothing, so the planner was not told which columns
are cached. Slower aging trades the 99th percentile for the median; it was not tried on a cluster, and the rate is unchanged.

## Short queries behind their user's backlog

Aging subtracts seconds, so a join that had waited twice its own time preceded every new query of its user, however short. Beside eight
repeated joins, a lookup of 0.07 s waited 79 s.

The simulation below has one server, the 12 joins' times (mean 5.7 s), narrow queries with a mean of 0.2 s that take 10% of the time,
predictions that are off by 25%, and 1,500 joins. Each cell has the joins' median / 95th percentile / longest wait in seconds, and then
the 95th percentile of a narrow query's wait over its own time.

| A query passes one with this many times its work | Joins take 40% of the time | 75% | 30 joins always present |
|---|---|---|---|
| Never, as before | 5 / 27 / 66; 15.1 | 13 / 57 / 112; 301 | 186 / 237 / 285; 4,755 |
| 2, until the first query has been passed for its own length | 5 / 28 / 71; 1.3 | 6 / 58 / 167; 1.8 | 19 / 642 / 720; 109 |
| 8, likewise | 5 / 28 / 70; 1.5 | 11 / 59 / 126; 4.4 | 227 / 319 / 372; 14.5 |
| 2, doubling for each such length | 5 / 28 / 71; 1.3 | 6 / 58 / 153; 1.4 | 7 / 620 / 777; 1.4 |
| **3, likewise** | 5 / 28 / 71; 1.4 | 8 / 57 / 153; 1.5 | 27 / 518 / 576; 1.7 |
| 4, likewise | 5 / 28 / 71; 1.4 | 9 / 59 / 143; 1.7 | 64 / 438 / 527; 3.2 |
| 8, likewise | 5 / 28 / 70; 1.5 | 11 / 59 / 126; 4.7 | 226 / 291 / 366; 12.7 |

The first idea, a fixed budget for being passed, failed under a backlog: the shorter joins used up the budget, and the narrow queries then
waited for the whole long one. A factor that grows lets the shortest queries pass the longest.

The cost falls on the longest joins under overload, whose wait doubles, because the shorter ones now come round sooner. Below saturation
their 95th percentile is unchanged. Memory is not simulated: a narrow join that needs more than 1/32 of it can still wait for a running one.
