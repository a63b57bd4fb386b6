# The join table

## Problem

A profile of q01 and q02 on four unthrottled workers put 35 to 40% of a worker's samples in the join,
most of them in the lookup.

## Design

Rows are packed words whose low bits are the key itself whenever the keys' domains fit 61 bits, so a
match needs no second comparison. A counting sort orders the rows by directory slot. A lookup reads one
directory entry and then adjacent rows; duplicates need no chain. Dense keys index the directory
directly. A table costs its words plus 6 bytes a row.

Chaining would build without the sort's second copy of the rows, but costs a further cache miss for
each collision, and the benchmark's joins probe about nine times as many rows as they build. The second
copy lives only while the sort runs, so it may use the pool's headroom.

## Attempts that gained nothing

Nanoseconds per probe row through `JoinOperator`, one key and one payload column, all rows matching.
Each figure is the best of four processes, the three variants running at the same time. The machine was
busy, and the same variant differed by up to 2x between processes.

| Lookup | 2,048 dense keys | 16K rows | 164K rows | 2M rows |
|---|---|---|---|---|
| **Passes over the still unmatched rows** (kept) | 3.5 | 8.2 | 9.9 | 46 |
| One pass that compares a slot's first three rows without a branch | 3.8 | 7.8 | 10.8 | 67 |
| The same, after a short loop that loads each slot's first word | 3.1 | 8.3 | 9.7 | 55 |

The guess behind both was that the kept loop's store to a data-dependent index stalls later loads. A
separate test refuted it: such a compaction costs 0.6 to 0.9 ns a row, and going through a bit mask
0.5 to 1.4. Neither variant was committed.

Above the cache, the cost is two misses a row. The next idea is to remove one: a directory small enough
to stay cached (a bitmap with rank counts), or probing a large table one partition at a time.

## Spilling

There is one join. When its reservation is refused it evicts one of eight hash partitions at a time,
and spills packed rows on both sides. Sixteen partitions would save a recursion level on large
inputs, but their buffers would not fit the headroom of a 12 MB worker that spills three joins. A
partition that keeps three quarters of its parent's rows has a hot key, and is joined in pieces.
