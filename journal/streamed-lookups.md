# Lookups that wait by owner

All figures are from a loaded machine. **The random layout was not run on 240 workers with the new design.**

## Problem

On `siltmark-240`, a [remote lookup](remote-lookups.md) and its join took 125 to 180 ns a row, and a repartition 30 ns before its join.
Three kernels that kept the rows in scan order were 6.6% of all samples, from cache misses: they appended keys to 240 growing
arrays, and read 240 replies at random. And a round was serial. q02's 5.4 s were the sum of 4.5 s of CPU and 0.9 s of link time.

## Design

No plan depends on the rows' order. So they are scattered by owner once, with the exchanges' block writer, and stay in their blocks.
A request has the keys of one owner's blocks. When its reply arrives, those blocks and the reply fit the second-level cache.

- There are no rounds. Rows are joined while other replies travel.
- When memory runs out, the fullest owners go first. The others are then half full on average, so requests are almost twice as large as a round's.
- An owner replies with its table's own words. It used to run a whole join, and pack the output again.
- Blocks are recycled arrays, since 17 MB of windows survived young collections.
- A reply omits unmatched rows if that saves 4 bits a key, and never has the build key. That key was 24 of q11's 50 reply bits.

## Roofline

Best of 60 passes over 1M rows of 10 bytes for 240 owners, on one core. The bounds are instruction counts at 3 a cycle, not measured.

| Kernel | Memory bytes a row | Bound, cycles | Measured, ns |
|---|---|---|---|
| Scatter into blocks | 10 written | 7 | 4.7 |
| Read the keys | 10 read | 2 | 1.5 |
| Encode them: sorted; ranked by a bitmap | 4 written | 14; 10 | 6.8; 4.8 |
| Decode them | 2 read | 4 | 2.2 |
| Encode the reply | 2 written | 2 | 1.2, and 3.0 before fields were packed in pairs |
| Read the rows and their replies | 14 read | 7 | 4.4 |

## Gain

q02 in the random layout with three forced lookups, on 24 workers with `siltmark-240`'s data for each. One warm run each.

| | MB sent | CPU seconds of the lookups | Of their joins |
|---|---|---|---|
| Rounds | 253 | 4.09 | 3.55 |
| By owner, with [early projections](early-projections.md) | 205 | Not kept | Not kept |
| And [stripes](striped-keys.md) | 176 | 3.25 | 1.56 |

On `siltmark-240`, keyed, one run each of `c605fa46` and `7835bdfe`. The later one also has smaller hash tables.

| Query | MB of its lookups | CPU seconds of the lookups | Of their joins |
|---|---|---|---|
| q02 | 1,980, 1,539 | 36.1, 19.1 | 32.5, 16.5 |
| q07 | 1,510, 1,424 | 32.2, 19.0 | 33.3, 18.5 |
| q11 | 2,900, 2,800 | 41.6, 32.6 | 45.8, 34.4 |

q11 gained no bytes because its batch code had begun to pack into words, and no longer seemed wide enough to fetch after the sort.
The least saving for that is now 8 bits, not 24. That change and the number of early requests below were not run on 240 workers.

## Top-N thresholds

No row reaches a limited sort until a lookup emits it, so q11 sent 198M rows to its last lookup, of which the final threshold
drops nearly all. Such a lookup now sends a request after each batch, up to 1.5 for each owner. The first guess was that 1% of the rows
give a useful threshold. q11 needs about 7% by arithmetic: at scale factor 3, the threshold of all rows dropped only 15%.

## What failed

- Counting rows where they entered the lookup made the join seem to drop 99% of them. q02 was planned again, spilled, and took 43 s
  in place of 4.6. Frequent and NULL keys also leave first, so the count is only a lower bound until 95% have left.
- Pricing pending bytes below sent ones made 8 large workers choose lookups. On four such workers a lookup took 42 ns a row and a
  repartition 12, so the earlier price stayed.

## Not built

These are arithmetic for 240 workers, where a byte on the link takes as long as 14 ns of CPU.

| Option | Why not |
|---|---|
| Unsorted requests | Saves about 15 ns a row, and adds 10 bits. |
| Encoding each block's keys while it is in the cache | Rows are read once, but q02's lot lookup grows from 24 to 36 bits. |
| A global filter from each task's part of a Bloom filter | Each worker receives 2.3 to 4.2 MB before its scan starts, 0.24 to 0.44 s. q09 would gain about 20%, q08 under 10%, and q04 nothing. |
| Text keys and payloads | A reply's size would have no bound, and requests have no credits. |
