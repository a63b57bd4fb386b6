# A hard exchange budget that follows the node

## Problem

Streams ran from lane to lane and shared a fixed 12 MB. On 240 workers of 16 lanes that is 61,440 streams a
worker, so blocks fell to 256 bytes and all took two hops, while the planner priced one hop and 32 KB. The
budget also only set block sizes: k exchanges that stalled one after another held 12 MB × (1 + 1/2 + … + 1/k),
and every sender could put two rows of any size into one receiver.

## Options

The sizes are arithmetic, for two concurrent repartitions.

| Option | Why not, or why |
|---|---|
| The receiver grants every block from one pool | Three messages a block, and messages are the main cost on small workers. |
| The receiver advertises windows, as TCP does | The first blocks need N² advertisements or are tiny. Most exchanges end within that round. |
| Overcommit, and stop reading sockets when full | The credits that would drain the buffers arrive on those sockets: a deadlock. |
| Overcommit, and spill | The slowest receiver always fills its windows, and its disk is six times slower than its link. |
| **Senders lease their receivers' memory; grants are the fallback** | No extra message in the common case. |

A sender leases its window times the number of streams that enter a worker. One receiver then holds at most the
mean of the senders' leases. Three details were needed to make that a bound:

- A lease may not end when its worker's own receiver ends, or a straggler collects the windows of one exchange
  after another. A second tree reduction (2N messages, skipped under 128 KB) reports that all receivers are empty.
- A lease shrinks only to what is in flight, so credits carry their sizes.
- A block ends before the row that would overflow it, and strings fill the same region from its other end. A
  row larger than its window waits for a grant, one at a time.

8% of the budget stays out of the fair shares, so that a new query finds memory while an outranked one is stalled.
That shrinks `siltmark-240`'s blocks from 8.3 to 7.7 KB.

The argument is weaker for relays. A relay's input comes from a few neighbors, so their leases bound it and not
the mean, and an oversized row of a broadcast needs no grant.

## Lanes

Each lane fills its own blocks, and takes a lock only to send one. A block for each worker, shared by the lanes,
would be 16 times larger but needs a lock or an atomic for every few rows. With 1.2 GB, private blocks reach 128 KB
on 240 workers and 31 KB on 1,000, which is enough for one hop.

Routing rows straight to the lane of a final aggregate was not built. It multiplies the open blocks by the lane
count again. In a profile of 228M rows in as many groups (two workers of four lanes), the kernels of both exchanges
together had under 5% of the samples, so it could gain about 2%.

## CPU per row

One thread routes, packs and scatters rows of six columns (72 bits), and another run decodes them. The host was
heavily loaded, and equal code differed by up to 30% between runs. Nanoseconds a row, best interval:

| Version | Send, 2 targets | 240 targets of 8 KB | Decode | With two strings of 6 to 31 bytes: send, 2 | 240 | Decode |
|---|---|---|---|---|---|---|
| `7026cb3` | 4.8 to 5.2 | 4.8 to 4.9 | not measured | 29 to 41 | 31 to 44 | not measured |
| Strings in the block's region | 4.6 to 5.5 | 5.1 to 6.3 | 2.7 to 3.7 | 27 to 33 | 32 to 39 | 17 to 22 |
| Four words for any string up to 32 bytes; one load for an aligned word | 5.0 | 4.8 | 1.7 to 1.8 | 23 to 25 | 27 to 31 | unchanged |

The roofline for the 9-byte row is about 2.5 ns: a hash, a lookup, a cursor update and two stores, and 12 vectorized
column passes. At 7 ns, 16 lanes repartition 20 GB/s, or 17 times the link.

Failed: a string decoder that first locates all strings and then copies each column in a loop of its own took 19 to
22 ns, no better than the builder. Blocks of 128 KB for 240 targets cost 57 to 76 ns a row with strings, before and
after, because every store misses the cache; write-combining buffers are untried.

## What the hard limit costs small workers

60 workers on 8 cores at scale factor 7.5, with 3 MB of buffers for the block size of 240. Each figure is one
cluster start: the geometric mean of q02, q05, q07, q11 and q12, and the time for three clients to run q02, q07 and
q11 three times each, all at once. The builds also differ outside the exchanges.

| Version | Alone (s) | Three at once (s) |
|---|---|---|
| `7026cb3` | 5.68, 5.93 | 84 |
| Leases | 7.44 | |
| A pipeline's open exchanges start with equal shares, and a grid returns its lease | 6.37, 6.38 | 131 |

The first exchange of a pipeline leased everything, and could shrink only by passing three rounds of blocks through
the second. That one's tiny blocks took the grid, whose lease then kept them under 4 KB: a chain of two sent 1.36
times its bytes, and now 1.02. There are still 19% more TCP segments than before. Ending the equal shares after one
round in place of three changed nothing.

Concurrent queries starve each other in the same way. So a sender whose windows are short now uses the grid and not
tiny direct messages, and a relay without a lease uses its reserve.

## Concurrent queries

The row for `7026cb3` above is not comparable: that build had its full 12 MB. Here all have 3 MB. Three clients
run `benchmark queries --warmups 0 --runs 1` at once, for q02, q07 and q11. Bytes and segments are those of the
accepting half of the sockets. A, B and C are three machines of one type, and the release ran alone on C.
Runs get faster as the JIT warms up: * is a cluster's first concurrent run, ** the same with no sequential warm-up,
and + the run after that. All answers were exact.

| Variant | Seconds | GB | Million segments |
|---|---|---|---|
| `7026cb3` | C 76*, 61, 58 | 4.2 to 4.8 | 0.62 to 0.70 |
| `3be99e68` | A 97, B 94 | 5.2 to 5.3 | 1.19 |
| Without checkpoints | B 97 | 5.3 | 1.26 |
| Threshold of 1 KB | A 74 | 3.5 | 1.50 |
| Credits | A 92, B 100* | 5.3 to 5.4 | 1.12 to 1.13 |
| Credits, weights | A 111* | 5.1 | 1.44 |
| Credits, weights, 20 ms pause for each small outranked block | A 118 | 4.9 | 1.29 |
| Credits, expiry | B 160** | 5.4 | 1.20 |
| Credits, revert | B 90 | 5.1 | 1.21 |
| Credits, revert, threshold of 2 KB | B 64 | 3.3 | 1.08 |
| Credits, revert, threshold of 2 KB, expiry | B 89+ | 3.5 | 1.42 |
| Credits, revert, 2 KB for full blocks only, expiry | A 132**, 81+, 71 | 3.4 to 3.8 | 1.19 to 1.43 |

- **Threshold.** This is the gain. Four exchanges had blocks of 4.2 KB in the release, and have 3.8 KB now, so they
  took a grid whose messages were as short of memory as the blocks. Last blocks keep 4 KB, because mid-sized
  exchanges gain from [two hops](two-hop-exchanges.md) on 240 workers.
- **Credits** return in pairs. A sender that moved to the grid never got the odd ones, and leased memory for them until
  its exchange ended. It now sends an empty block that requests them. The gain is within the noise.
- **Revert** of `f0328098`'s rule that short windows select the grid. Also within the noise. [Bug 1420](bugs/bug-1420-stalled-repartition.md) brought it back, with a limited lease.
- **Weights** of 1/8 for each outranking query lost. These workers share saturated cores, so the outranked
  queries' smaller messages probably cost the first query too. Not adopted.
- **Expiry** lifts the limit on a relay whose own sender is direct while its neighbors use the grid. It saved no
  segments. Not adopted.

`558c5c3e` is the last row without expiry; that exact combination was not timed. It still sends nearly twice the
release's segments, and the cause is not known. Nothing was measured on 240 workers, where a grid message holds
about 4.7 blocks in place of 2.5, so the lower threshold should gain less.

Alone, one run each of q02, q05, q07, q11 and q12, with no control run of `3be99e68`:

| Variant | Seconds | GB | Million segments |
|---|---|---|---|
| `7026cb3`, C | 5.2, 4.0, 6.3, 7.7, 4.7 | 3.9 | 0.51 |
| Credits, revert, threshold of 2 KB for all blocks, expiry; B, with less warm-up | 19.2, 4.8, 8.0, 11.2, 6.6 | 3.9 | 0.78 |

q02's 19.2 s are unexplained.
