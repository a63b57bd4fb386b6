# Remote lookups

This is the first design, with rounds. [streamed-lookups.md](streamed-lookups.md) replaced its windows.

## Problem

On `siltmark-240`, q02, q07 and q11 sent 4.4 to 5.7 GB in 570,000 to 750,000 messages. Each repartitions its sales rows twice,
to fetch a few narrow columns from tables that are too large to replicate. The rows also lost their partitioning, so
`reports/d03` sent them back to group by basket.

## Arithmetic

For q02 on 240 workers, where each worker probes 950,000 rows. None of this table was measured.

| Design | Bits a row, both joins | Messages |
|---|---|---|
| Repartition | 176 | About 650,000, in blocks of 7.7 KB |
| Keys and payloads in the bits of their domains | 24 + 15 + 27 + 33 = 99 | 229,000 for each round |
| The same with Elias-Fano keys, 4,000 in a request | 14 + 15 + 17 + 33 = 79 | The same |

A round is a request and a reply between all pairs of workers, for each join. So more than two rounds lose, and a window must hold
at least half of a worker's rows. That decided the design:

- **A waiting row takes about 13 bytes.** Its owner's index lies in the spare bits of its packed word, and the replies stay
  bit-packed and are read by index.
- **Windows lease the exchange buffers,** 11 MB that no repartition now uses, before they take pool memory from the cache.
  A window frees memory as it drains, and the next lookup's window takes it.
- **Requests have no credits.** The requester has reserved the round, and a server waits only for requests, so there is no cycle.
- **Checkpoint ranges are priced with a round each,** so a short query on many small workers gets fewer of them, or none.

## Options

| Option | Why not, or why |
|---|---|
| Streams of requests and replies through ordinary exchanges | A window must flush 239 partly filled blocks, and their replies, before it can drain. That is a round, with credits added. |
| A hash table of the window's distinct keys | A cache miss a row. Comparing a key with its owner's previous one removes runs and hot keys, and the counting sort makes many other duplicates adjacent. |
| A full sort and gap codes | Three radix passes for about the size that one pass gives. |
| Replies with several rows for a key | Unbounded, so they need paging and credits. |
| Planning again when a table spills or has duplicates | Repeats all builds, in every run of that query. |
| **A vote, and whole rows as the fallback** | Chosen. One hash table serves both, and the ordinary join spills. It costs a second repartition if the plan needs the partitioning. |
| One round for two joins on different keys | Halves the messages, but asks for the rows that the first join drops: 59% in q07. Not built. Joins on the same key already become one bushy build side. |

## Measurements

24 workers with `siltmark-240`'s rates and data for each, at scale factor 3, with the cache on. The machine's load was 130 to 500,
so only the bytes are reliable. Each pair is repartitioning and then the chosen plan, from one or two runs. **Nothing was run on
240 workers.** With 24, a repartition's messages are already large, so the saving in messages does not show.

| Query | Keyed: MB sent | CPU seconds | Random: MB sent | CPU seconds |
|---|---|---|---|---|
| q02 | 366, 163 | 12.6, 10.4 | 744, 465 | 18.9, 22.4 |
| q07 | 372, 113 | 11.8, 9.2 | 388, 221 | 12.6, 14.5 |
| q11 | 530, 171 | 17.1, 14.6 | 1,075, 542 | 29.2, 29.6 |
| d03 | 370, 62 | 10.3, 6.5 | | |

The keyed lookups' CPU time is that of `EXPLAIN ANALYZE` on warm workers. Their first runs were worse: 14.6, 11.3, 15.8 and
12.2 s, and q02 and q07 sent 227 and 156 MB. The random layout's lookups also ran first, when a query with an unchanged plan took
1.4 times its later CPU time. There q02 and q07 kept one repartition, for the join with the widest payload.

## CPU for a row

Beyond packing and the probe, a row is hashed, appended to its owner's keys, counted, scattered, encoded, decoded, and matched with
its reply: an estimated 40 cycles and 26 bytes of memory traffic. Measured for q02, the lookups took 42 ns a row, and the repartitions
35 ns without their sockets. The largest kernels are the two that read replies in row order, and miss the cache.

On two large workers with an unthrottled link, five alternating runs of one forced join of 30M rows:

| Payload | Repartition | Lookup |
|---|---|---|
| One price | 104 MB, 1.4 to 1.7 CPU seconds | 24 MB, 2.4 to 4.1 |
| Two prices, by three keys | 107 MB, 1.5 to 2.2 | 59 MB, 3.0 to 3.9 |

The guess that a lookup saves CPU on wide rows was wrong. It saves link time, messages and later exchanges. So the model prices
a waiting row like a sent one.

## Limits

- The last round starts when the scan ends, and the model takes it to overlap. That may lose where disks are the limit.
- The model ignores duplicate probe keys, so it overprices a lookup by a clustered key.
- Text keys, text payloads and computed keys are repartitioned.
