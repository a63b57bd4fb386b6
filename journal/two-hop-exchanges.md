# One hop or two

## Problem

A repartition sent at least one message for each pair of workers, over a connection for each pair. With
12 MB of buffers, its blocks also shrink as the cluster grows: 8 KB on 240 workers with two exchanges at
once, and 2 KB on 1,000. [The first protocol](exchange-protocol.md) had rejected a grid by arithmetic.

Unless noted, the figures are from machines with 8 vCPUs and 60 workers each, over a tunneled network
that spends CPU time on every byte and drops about 1% of the packets under load. That favors one hop for
large exchanges. Scale factor 30, keyed layout, throttles on.

## The design

The workers form a grid. A block goes along its sender's row, and then along its receiver's column. The
relay copies encoded blocks without decoding them, and merges those for one neighbor into one message.
Broadcasts already did that, so both use one class.

The route is chosen for each block, by its size, so the planner's estimates play no part. A second hop
costs a block's link time, and a message about 45 microseconds of a worker's 0.13 cores: those are equal
at about 3 KB. The default threshold is 4 KB, and `trivet.min_direct_block_bytes` selects either extreme.

## 240 workers

Seconds in two alternating rounds on one cluster, and thousands of messages (`35da2ff` without its
batching of relay credits):

| Query | One hop | Messages | Two hops | Messages | By block size | Messages |
|---|---|---|---|---|---|---|
| q02 | 10.6, 10.2 | 670 | 13.2, 13.8 | 407 | 12.1, 11.0 | 626 |
| q04 | 2.09, 2.38 | 16 | 1.70, 2.22 | 13 | 2.42, 1.76 | 11 |
| q06 | 2.24, 2.04 | 92 | 1.54, 1.59 | 28 | 1.83, 1.35 | 34 |
| q08 | 2.65, 2.60 | 74 | 2.01, 2.10 | 21 | 2.11, 2.01 | 20 |
| q11 | 20.7, 21.4 | 1,386 | 26.2, 24.3 | 895 | 20.5, 42.8 | 1,333 |

Two hops cut the queries with mid-sized exchanges by a fifth to a quarter, and lengthen those with large
ones by as much. Choosing by size keeps the gain and avoids most of the loss; q02 was still slower in both rounds, by about as much as
it varies. The 42.8 s were two restarts,
after TCP's retransmission backoff had silenced a connection for longer than the probe timeout. Later
runs limit that backoff with `net.ipv4.tcp_rto_max_ms = 1000`.

Wrong guess: that a message is so expensive that two hops would also win for q11. They saved only a third
of the messages and raised the CPU time from 405 to 465 s.

## 1,000 workers

With one hop, the first queries had to open about 360,000 connections. Handshakes exceeded their 30 s,
and all four queries of the warm-up pass failed with SQLSTATE 08006. On the second attempt q02 failed
again, and q06 took 4.4 s against 2.6 s with two hops. So above 512 workers every block of a
repartition takes the grid, and workers dial on demand: 97,000 connections in place of 500,000. The
limit of 512 is not measured; it is about where two exchanges' blocks fall below the threshold.

The first run there showed two faults. The cost model still charged a message for each pair, so it kept
large exchanges on 128 of the 1,000 lanes. And a window of four messages on each of 62 edges left only
11 KB for each; a window of two allows 20 KB. Both changed together, with other commits between:

| Seconds (thousands of messages), one run | `ad92ef9` | `757a846` |
|---|---|---|
| q02 | 7.55 (828) | 6.35 (565) |
| q09 | 5.90 (1,044) | 2.53 (297) |
| q11 | 13.4 (1,878) | 9.75 (1,327) |
| Geometric mean of 12 | 3.53 | 2.92 |

On 240 workers the same two builds gave 2.20 and 2.36 s, so the other commits do not explain the gain.

Under load, at equal data and CPU for each worker, the 95th percentile was 11.3 s on 1,000 workers and
7.5 s on 240. The workers' CPU time for each answer was only 10% higher, so the rest is waiting: for the
tunnels, which carry every repartitioned byte twice, or for the slowest of 17 machines in place of 4. The
runs do not separate the two.

## Larger blocks on 240 workers

Messages are the largest overhead of q11 there. These trials used a quarter of the cluster on one
machine: 60 workers, scale factor 7.5, and 3 MB of buffers, which gives the same block size. Each cell is
q11's median of three runs, in seconds and CPU seconds. The third machine's speed drifted.

| Variant | Thousands of messages | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|---|
| As built | 285 | 10.1, 71 | 13.1, 93 | 13.9, 104 |
| Twice the buffers | 148 | 7.5, 51 | 9.5, 66 | 13.9, 111 |
| Paired blocks | 363 | 10.2, 72 | 13.9, 104 | 16.2, 125 |

Twice the buffers gain about a quarter, but the workload limits a node's buffers to 16 MB, so they were
not adopted. A fourth machine gained only 12% from four times the buffers.

"Paired blocks" kept the budget: a full block made the lane's other exchange end its block for the same
target, so that both shared a system call and a wakeup. The shortened blocks added a quarter more frames,
and nothing was saved. It was not committed.

Untried: a stream reserves two blocks at its receiver and one at its sender, and most of that is empty
most of the time. A window of one, with the sender's blocks drawn from a pool, would double the block
size in the same memory, but credits could no longer ride on data.

## Last blocks of a few kilobytes

On 240 workers, q06's repartition ended 0.76 s after its input, although its operators needed 0.17 s of the host. Nearly
all its blocks were last blocks under 4 KB. The direct windows kept their lease until the sender had finished, which
by arithmetic left the grid messages of about 3 KB. So the blocks crossed two links and shared no message.

The windows now shrink first, and a last block takes the grid only if a grid message holds ten of its size. Wrong guess:
that five would do. On one cluster of a loaded machine, three alternating runs each, q06 took 0.93 s and 23.5 CPU-seconds
with the limit of 2 KB that five give, and 0.72 s and 16.9 with 1 KB. q08 and q09 did not change.
