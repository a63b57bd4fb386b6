# The exchange protocol

## Problem

In the worst benchmark queries, each of 240 workers repartitions 1.3M rows twice over a 9.6 MB/s
link, which takes 2.5 s. A query also has about ten small exchanges. A message costs tens of
microseconds, one all-to-all round is 57,360 messages, and a node has 16 MB of buffers.

The figures come from a driver that ran only exchanges, on 70-bit rows, in separate JVMs on a
32-core host that other builds loaded heavily. They are CPU times and good to about 20%.

## Decisions

**Credits per stream, with no request for them.** Granting credits on demand from one pool would
allow larger blocks, but costs a request and a grant for each. Every stream instead has a window of
two blocks, and the block size follows from the number of streams that carry data. A window of two
is what lets credits ride on data: the peer sends once between two of this node's sends.

**Counts in place of end markers.** On 240 workers, a repartition of 5,000 rows each, which needs
one all-to-all round, cost the event loops 3.2 CPU-seconds. An empty one, which ends by summing
counts over a tree, cost them 0.4, including the calls that started it. End markers would have cost
every exchange the full round. A tiny broadcast over a tree cost 0.6.

**No grid.** Routing over two hops would cut a round to about 7,000 messages, but doubles the bytes
on the link. It could only help exchanges that are too large for a few lanes and too small to fill
one block per stream, by at most those 3 CPU-seconds, or 0.1 s. It was not built then; see
[two-hop-exchanges.md](two-hop-exchanges.md).

**Staggered first blocks.** With uniform keys all 240 blocks fill at the same moment, and the link
would idle until 4 MB are buffered. The first full-size blocks end at evenly spread sizes. This
follows from the arithmetic and was not measured by itself.

## Rows on whole bytes

The first version placed rows at bit offsets. That needs two read-modify-writes per word, and the
profile showed the scatter loop at 16% of all samples, three times the matching gather. Rows now
start on whole bytes, and the loop only stores. Eight workers of four lanes, 304M rows, twice:

| Rows at | Lane CPU-seconds | Event loop CPU-seconds | MB sent per worker |
|---|---|---|---|
| Bit offsets | 23.3 to 23.8 | 11.3 to 11.8 | 585 |
| Byte offsets, and one system call for frames that are queued together | 18.9 to 19.8 | 8.8 to 9.4 | 601 |

The price is half a byte a row on average. A cluster whose links are its only limit would prefer the
first version, which is in the commit "Add gather, hash and broadcast exchanges".

## The cost of a message

The event loop's profile was flat: a fifth in waking threads, a sixth in TCP, and the rest spread
over cold code. So the changes remove steps and let one wakeup serve several messages. Ten workers
with blocks of the size that 240 get, 1.3M rows each, twice; the variants ran at the same time:

| Version | Event loop and timer CPU-seconds | Lane CPU-seconds |
|---|---|---|
| Netty's adaptive read buffers and cumulating decoder, timers on their own thread | 3.9, 5.5 | 1.8, 2.3 |
| One shared read buffer, decoding straight into the frame, timers on the event loop | 2.6, 3.1 | 1.5, 1.8 |
| The same, with a pause of up to 8 ms between rounds while data streams over a slow link | 2.1, 2.0 | 1.4, 1.4 |

Not tried: replacing Netty with a plain selector loop, and merging the blocks of two concurrent
exchanges into one message, which would halve the message count of the worst queries.

## A false failure

The first run on 240 workers failed with a healthy node declared unreachable. No connection existed
yet, so all 57,360 dials ran their handshakes at once in cold code, for more than 10 s, and the
delivery probe counted that as loss. Probes now start after the handshake, and workers connect the
mesh when they learn the addresses, each pair from one side.
