# A profile by operator, on virtual threads

## Problem

`EXPLAIN ANALYZE` had the totals of each fragment and the rows of joins and exchanges, and only after a
success. Its CPU time was the whole process's, so the web page could show more busy than elapsed time.
Progress was the elapsed share of the predicted time. The JDK has no CPU clock for a virtual thread.

## CPU time

Only the last option was built. The others were rejected from the JDK's source and from two timings:
a reading of the monotonic clock took 34 ns, and one of the thread's CPU clock 650 ns.

| Option | Result |
|---|---|
| Elapsed time between operator boundaries, paused at each wait | A monitor cannot be instrumented, and preemption counts: 240 workers share 32 cores in the benchmarks. |
| The carrier's CPU clock at each boundary | Two readings are 1.3 µs, and a light operator takes a few µs for a batch. |
| A sampling thread | `Thread.getState` is RUNNABLE for a thread that waits for a carrier. A short query gives too few samples for the skew of each worker. |
| A scheduler that wraps the JDK's | It needs JDK internals. |
| **Elapsed time by carrier, checked against its CPU clock after an interval above 200 µs** | Chosen. `pthread_self` names the carrier. |

A wait on a monitor of under 200 µs counts as CPU time, if no other profiled thread uses the carrier. A
longer one can be charged for unprofiled work, such as a compaction, that ran on its carrier meanwhile.

## Cost

Siltmark's 12 joins at scale factor 5 on `unthrottled-8`, with the buffer cache, so bound by the CPU. The
machine ran other work, with load averages of 36 to 72.

The clusters of 338851d2 and its parent ran each query alternately: three warm-up passes and six timed
ones, with new processes in each round. The figures are geometric means of the medians, in seconds.

| Round | Without | With | Change |
|---|---|---|---|
| 1 | 0.2164 | 0.2176 | +0.6% |
| 2 | 0.2279 | 0.2256 | -1.0% |
| 3 | 0.2376 | 0.2440 | +2.7% |

That noise exceeds the effect, so `perf` sampled one warm worker. It counted the profiling classes and all
clock, `ThreadLocal`, `LongAdder` and method handle symbols, whoever called them. It misses code that was
inlined into other callers.

| Version | Share of the worker's CPU samples | Of which `LongAdder.add` |
|---|---|---|
| Each boundary adds to the operator's `LongAdder` (338851d2) | 1.9% | 0.72% |
| Each thread buffers its time until it suspends | 1.4% | 0.31% |

The wrong guess was that the clock would dominate. A `LongAdder` adds cells only after a failed
compare-and-set, so the lanes probably kept sharing one cache line. The rest is the row count, which
replanning already needed. The cost is per batch and node, so faster kernels raise its share.

One activation and its end take 85 ns in a loop. Under the compiler directives of a shared host they took
122 to 154 ns, and 96 to 107 ns once those admitted `WorkMeter` and `CarrierClock` to C2.

A synthetic report with q02's 43 operators is 2.1 kB. Decoding and combining 240 of them takes 5 ms, once
for each fragment and once every 1.9 s of a running query. No cluster of 240 workers was run.

## The costliest operator

CPU time alone misleads where disks or links are the limit. The first version priced an operator's bytes
at the busy time of the worker that had most of them. With one slow link it marked a scan of 22 ms in a
query of 17 s. Each operator now gets its share of the busiest worker's time on each resource.

## Progress

The first version extrapolated each operator from its scan, and never went back. A cross join of 100,000
rows with itself showed 77% after 0.04% of its pairs: a scan counts a page before the join has multiplied
it, and the early error stayed. Subtracting two batches for each lane still gave 16%. The input's progress
is now an interval, which limits the planner's estimate, and progress may go back.

On `small-5` at scale factor 0.6, with its rates divided by 6.4, the progress at a part of the elapsed time was:

| Query | Seconds | At 25% | At 50% | At 75% |
|---|---|---|---|---|
| q01 | 10.2 | 0% | 40% | 68% |
| q02 | 13.9 | 4% | 35% | 68% |
| q05 | 10.5 | 5% | 34% | 68% |
| q07 | 15.3 | 7% | 39% | 71% |
| q09 | 6.5 | 21% | 46% | 69% |
| q12 | 9.4 | 12% | 31% | 60% |

It lags at first, probably because the builds and the probe's read-ahead use the disks but emit few values.
