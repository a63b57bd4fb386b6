# The join table

The design for one lane. [shared-join-table.md](shared-join-table.md) continues it.

## Problem

A profile of q01 and q02 on four unthrottled workers put 35 to 40% of a worker's samples in the join,
most of them in the lookup.

## First design

Rows are packed words whose low bits are the key itself whenever the keys' domains fit 61 bits, so a
match needs no second comparison. A counting sort ordered all rows by directory slot, so a lookup read
one directory entry and then adjacent rows, and duplicates needed no chain. A table cost its words plus
6 bytes a row.

Chaining would build without the sort's second copy of the rows, but costs a further cache miss for
each collision, and the benchmark's joins probe about nine times as many rows as they build. The second
copy lives only while the table is built, so it may use the pool's headroom.

## Attempts that gained nothing

Nanoseconds per probe row through `JoinOperator`, one key and one payload column, all rows matching.
Each figure is the best of four processes, the three variants running at the same time. The machine was
busy, and the same variant differed by up to 2x between processes.

| Lookup | 2,048 dense keys | 16K rows | 164K rows | 2M rows |
|---|---|---|---|---|
| **Passes over the still unmatched rows**  | 3.5 | 8.2 | 9.9 | 46 |
| One pass that compares a slot's first three rows without a branch | 3.8 | 7.8 | 10.8 | 67 |
| The same, after a short loop that loads each slot's first word | 3.1 | 8.3 | 9.7 | 55 |

The guess behind both was that the first loop's store to a data-dependent index stalls later loads. A
separate test refuted it: such a compaction costs 0.6 to 0.9 ns a row, and going through a bit mask
0.5 to 1.4. Neither variant was committed.

That refutation was wrong: its loads hit the cache. See the next table.

## A ranked bitmap

With the first design, lookups were still 25 to 38% of a worker's samples in q02, q07 and q11.
Nanoseconds per lookup and payload read, in a standalone loop: random 30-bit keys, two words a row, all
matching, best of seven on a busy machine.

| Lookup | 2K rows | 18K | 148K | 1.1M | Build, ns a row at 148K |
|---|---|---|---|---|---|
| The first design | 11.8 | 13.4 | 19.0 | 76.1 | 78 |
| The same, with the loads in a loop of their own | 10.3 | 10.8 | 13.6 | 39.6 | |
| A perfect hash (a 16-bit seed for every three keys) | 5.9 | 6.5 | 9.4 | 22.9 | 371 |
| **A bitmap with ranks** (without its collisions) | 3.8 | 4.6 | 6.0 | 13.9 | 85 |

The second row shows that a store whose address depends on a cache-missing load does keep the misses
from overlapping. The perfect hash builds too slowly. The bitmap has 8 slots a row, so 12% of distinct
keys share a slot; those rows and all duplicates go to a small table of the first design. That keeps all
rows of a key in one range, with no second code path for tables with duplicates. Overhead fell from 6 to
at most 4 bytes a row.

CPU-seconds of q01, q02, q05, q07, q09 and q11 on 24 unthrottled workers at scale factor 3, which have
the table sizes of `siltmark-240`; the best of four runs on 8 cores, each step added to the one above:

| Version | CPU-seconds |
|---|---|
| The first design | 46.3 |
| The bitmap, with one loop for the directory and one for the key comparison | 42.2 |
| Loads and arithmetic in separate loops | 39.4 |
| Arithmetic that the compiler vectorizes, and no directory for gapless keys | 37.7 |

Wrong guess: that the third step's arithmetic was vectorized. C2 leaves a loop scalar if a shift's
distance varies by element (0.84 to 1.37 ns a row, against 0.13 for the vectorized hash loop), so the
last step moved that one shift into the loop that loads.

The rest is one cache miss per lookup for the row and a fraction of one for the bitmap, which the rows
evict. Probing a bucket's rows at a time would keep both cached, at the price of buffering the probe side.

## Runtime filters

A filter's test is split in the same way, and its Bloom mask is a rotated table entry in place of four
shifts. A filter of up to 2,048 keys also lists them, so that a scan skips every bucket and page
without one; q11's late lookups had read 413 MB to fetch 1,000 rows. These went in together with the
decoder's value labels ([column-encodings.md](column-encodings.md)), and the three gained 5% on TPC-H.

## Spilling

There is one join. When its reservation is refused it evicts one of eight hash partitions at a time,
and spills packed rows on both sides. Sixteen partitions would save a recursion level on large
inputs, but their buffers would not fit the headroom of a 12 MB worker that spills three joins. A
partition that keeps three quarters of its parent's rows has a hot key, and is joined in pieces.
