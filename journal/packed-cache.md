# Packed pages in the buffer cache

All figures come from a machine whose load average was 100 to 600 on 32 cores. The same code varied by 30% in CPU time
between runs, so the tables give the scans' profile samples over all other samples of the same worker. The cluster had
two workers of 4 GB, with scale factor 10 in the keyed layout.

## Problem

With everything cached, scans took 29% of the 12 queries' CPU time, and 25% of that of `workload/reports`. Over three
quarters of it decoded the same pages again: 40% in the entropy decoder, 10% for offsets and 9% for building its tables.

## Rooflines

| Kernel | Limit | Measured, ns a value |
|---|---|---|
| Entropy decoding | A dependency chain of about 3 cycles a value ([column-encodings.md](column-encodings.md)) | 1.2, and 2 to 3 with offsets |
| Widening 2 bytes to 8, in the CPU cache | 0.125 cycles: one 64-byte store for 8 values | 0.05 |
| The same from memory | 2 bytes a value; touching each line takes 0.20 ns a value | 0.45, or 0.34 after touching each line |
| Expanding runs of 9 rows | 1 cycle a row for the prefix sum | 0.46 |

The entropy decoder is near its limit, so scans from disk cannot become much cheaper without another stored format.

## The packed form

| Layout, ns a value in the CPU cache | All values | One value |
|---|---|---|
| Consecutive 12-bit fields | not timed | 1.13 |
| Fields interleaved over words, in a `long[]` | 0.44 | 1.51 |
| The same in a `byte[]` | 0.08 | not timed |
| **`byte[]`, `short[]`, `int[]` or `long[]`, plus a base** | 0.05 to 0.07 | 0.46 |

Wrong guess: that the JIT would not vectorize the widening of bytes and shorts. Whole bytes take a third more memory
for a 12-bit column, but a packed page only uses memory that is free. Runs stay runs, and a chunk's divisor is kept.

## Policy

A packed page lies beside its encoded block and is evicted first. Replacing the block would fit more packed pages, but
an eviction would then cost a disk read, which on `siltmark-240` takes about a hundred times as long as decoding. Where
the data does not fit, blocks fill the cache and nothing stays packed.

Only a hit packs, so a single scan pays nothing. A full collection of a small worker took 78 ms, more than one scan
saves. So a chunk whose pages were evicted before two hits, or were refused, is not packed for eight hits. Those two
counts are estimates.

## Gains

One run each.

| Version | Scan samples | Other samples | Ratio |
|---|---|---|---|
| Before | 2,304 | 5,511 | 0.418 |
| Packed pages; runs expanded only for needed rows | 1,050 | 5,505 | 0.191 |
| With prefetching, and NULL flags gathered without a branch | 1,098 | 7,467 | 0.147 |

Wrong guess: that only the values would miss the CPU cache. The chain of objects from a chunk to a page's array took a
sixth of the second row. A reader now loads the chains of eight pages together.

Eight one-lane workers with `siltmark-240`'s data and memory each ran both versions at the same time. After four runs of
each query, three more passes gave these CPU-seconds. The later build also had other changes to the planner.

| Version | Scan operators | Processes |
|---|---|---|
| Before | 3.35, 3.34, 3.18 | 19.3, 19.4, 18.2 |
| Packed pages | 2.63, 2.55, 2.28 | 17.8, 17.6, 16.9 |

They gain less because opening a scan for each bucket now takes nearly as long as reading it (42 samples against 51).
That profile is flat: filter compilation, streams and index parsing, all in code that rarely runs.

With 10 MB for each of those workers, four aggregates over 73 MB of columns read 11.4 MB in each pass, against 11.2 MB
before; a cached chunk's overhead has grown. With the cache off, six of the 12 queries read the same bytes, and their scans
took 1.29 to 1.44 CPU-seconds, against 1.34 to 1.44.

A worse run: with the cache on, those six read 46 to 49 MB in a pass, against 3 to 5 MB before. In two repetitions, q09
changed after a few passes to a plan that replicates `lots`, and the reads rose to 49 and 21 MB. One of these builds had
packed pages as its only change. The likely trigger is the planner's measured CPU speed. It does not price the cached
bytes that a plan evicts.

## What failed

- Expanding short runs with eight unconditional stores took 0.90 ns a row, against 0.46 for the prefix sum.
- Gathering a third of the rows straight from the packed array took 0.52 ns a row of the page with prefetching. Widening
  and then gathering took 0.59 without it. That did not justify a second interface.
- q05 and q09 had been two to three times slower with a warm cache on 240 workers, in the random layout. On 24 workers with
  the same data and memory each, the earlier code did not show it: in three alternating pairs they took 13.3 to 15.7
  CPU-seconds with the cache, and 17.3 to 23.0 without. The cause is still unknown; a change of plan as above may explain it.
