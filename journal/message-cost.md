# What a message costs a small worker

## Problem

On `siltmark-240`, row kernels had only 39% of the CPU time. The figures below are from 96 such workers at scale
factor 10, keyed, cache on, on a machine with a load average of 150 to 700. Nothing was measured on 240.

async-profiler sampled eight whole processes, with kernel frames, in a fourth pass over the 12 queries:

| Percent of the samples | All queries | q10 |
|---|---|---|
| Lanes, code from C2 | 26 | 9 |
| Lanes: code from C1, the interpreter, call stubs and the kernel | 22 | 38 |
| Event loop, user mode | 20 | 16 |
| Event loop, kernel | 9 | 9 |
| Compilers (see [aot-cache.md](aot-cache.md)) | 15 | 24 |
| Collector | 4 | 1 |

Packing, routing, scattering and unpacking rows had about 6% in all. Decoding requests had 1.6%, and 3.5% in q10. No
other method of a query's setup had 1%, so those were left alone. Netty had 30% of the event loop, as much as the kernel.

## Sockets without the pipeline

After the handshake, a connection without TLS reads into one buffer of its event loop and writes from another.
Netty still accepts, connects, selects, closes, and queues what a full socket refuses. Headers are encoded with array
stores. The two changes were measured only together.

The runs are q02 and q07 with 4.8 MB of exchange buffers, which gives the block size of 240 workers. They send 2.6 GB,
in about 340,000 blocks. The versions ran one after the other, so the lanes' time shows the machine's drift.

| CPU-seconds, three runs | Event loops, user | Kernel | Lanes | Event loops over lanes |
|---|---|---|---|---|
| Before | 30.3, 31.7, 25.6 | 14.3, 13.9, 12.8 | 68, 75, 67 | 0.65, 0.61, 0.57 |
| After | 26.6, 21.2, 19.2 | 17.0, 15.0, 14.1 | 91, 77, 63 | 0.48, 0.47, 0.53 |

That is about a fifth of the event loops, or 6% of these queries. The event loops still spend 0.1 ms for each block, of
which 0.04 ms are in the kernel. Copying a block of 7.7 KB five times would take about 0.005 ms with warm caches.

## A socket buffer of one segment

The new socket test took 11.6 s for its few megabytes. A slow link cut `SO_SNDBUF` to 32 KB, which Linux doubles to one
loopback segment. Plain sockets with that size carried writes of 40 KB at 1,124 MB/s, but writes of 128 KB at 4.4 MB/s,
under half of a small worker's link. The likely cause is the receiver's delayed acknowledgment of a single segment.
With 64 KB, the new minimum, they carried 1,072 MB/s, and the test takes 2.5 s. No query was timed for this change.

## What failed

One cluster switched between these variants, in three rounds. Each cell is the sum of q02 and q07.

| Variant | Seconds | CPU-seconds of lanes and event loops | Thousands of lane waits |
|---|---|---|---|
| As built: pauses of 8 ms | 7.3, 5.5, 5.9 | 103, 90, 88 | 100, 86, 94 |
| Lanes are woken only at the end of the event loop's round | 7.9, 6.0, 5.7 | 115, 94, 85 | 128, 95, 89 |
| Also pauses of up to 40 ms while each peer sends at most every 120 ms | 6.2, 5.6, 6.4 | 100, 90, 83 | 105, 83, 90 |
| Always pauses of 30 ms | 8.6, 10.1, 8.7 | 91, 80, 72 | 100, 95, 79 |

Wrong guess: that a lane parks again between two messages of one round. Long pauses save 11 to 18% of the CPU time,
about 0.3 ms of event loop for each wakeup, but cost more in waiting. The adaptive rule hardly changed the number of
wakeups on 96 workers. It should apply more often on 240, but was not kept without a measurement.

`SCHED_BATCH` with slices of 20 ms cut the preemptions to a third, and the CPU time by 7%, in one trial between two
controls. The next section adopts only a longer slice.

## A longer kernel time slice

Linux lets a thread request its slice, which changes no share. The launcher requests 10 ms for workers with one lane. This
helps only where workers share cores, so real nodes gain nothing, and earlier releases would gain too. Variants alternated
on one cluster of a loaded machine. Cells are the geometric means of four queries' medians of four runs: seconds, and
CPU-seconds of all workers.

| Slice | 30 workers on 4 cores | 240 on 32 |
|---|---|---|
| 2.8 ms, the default | 0.681, 2.37 | 1.083, 25.8 |
| **10 ms** | 0.621, 2.09 | 1.022, 23.7 |
| 10 ms, but not for the event loop | | 1.064, 24.5 |
| `SCHED_BATCH`, 2.8 ms | 0.693, 2.37 | |
| `SCHED_BATCH`, 10 ms | 0.620, 2.09 | |

On 240 workers q06 was slower with it, 1.24 s against 1.15.

## Setup code

In a profile of six short queries, streams had 5 to 7% of the samples, in over 40 methods. Those of the largest shares
became loops. Decoding requests had 1.3% of all 12 queries, a quarter of it in `MethodHandle.asSpreader`, which Jackson
calls for each record. Records now use core reflection, and a plan's repeated columns are references. A reader of an
exchange is no longer woken for each small last block. None of these was timed by itself.

## What remains

The 12 queries on `siltmark-240` at `7835bdfe`, keyed, cache on, on a loaded machine. Geometric means of one run each:

| Pass | Seconds | CPU-seconds |
|---|---|---|
| Second, with verified answers | 2.32 | not comparable |
| Fourth | 1.59 | 33.7 |
| Fifth | 1.46 | 32.4 |

In a fifth pass on 30 workers, the event loops had 21% of the samples, the compilers 20%, and the collector 6% with its
entry barriers. Attaching the profiler may have caused some of that compilation: the next pass had 9%.

## Untried

- Blocks of 19 KB in place of 7.7 KB gave the old code about a fifth less event loop time, in runs of different
  clusters. So a window of one block with pooled send buffers, which doubles the block size, should gain at most 7%.
- Progress polls are an estimated 5% of a short query. Fewer would delay replanning and top-N thresholds.
