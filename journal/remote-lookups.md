# Remote lookups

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
