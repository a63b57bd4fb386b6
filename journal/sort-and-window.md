# Sorting and windows

**Problem.** q11 takes the top 1,000 of about 300M rows. Any sort, partition or frame may exceed a
worker's memory.

Figures are thread CPU time for 8M rows of three longs, on a busy 32-core EPYC.

## Sorting

The sorter packs the bits in which a range's key prefixes differ above the row numbers, sorts those
longs with `Arrays.sort`, and repeats on ties with the next bits, bytes or key. That needs one
kernel for all types and no per-query comparator. A full sort by two keys took 154 ns a row,
including the gather of the output.

Top-N is the same sorter with a limit: it truncates its buffer at 2N rows and rejects input against
the Nth row. That took 2.4 to 3.9 ns a row, so no separate heap was built.

## Frames

| Option | Time per row | Memory | Why not |
|---|---|---|---|
| Add and subtract | constant | constant | No inverse for `min` and `max`; inexact for floats |
| Segment tree | logarithmic | the partition | Needs random access, so cannot run on a spill file |
| Two stacks, suffixes by block (chosen) | constant, amortized | one state per 2,048 rows of frame | |

Only the last was built. It reads rows through forward cursors, so the same code runs in memory and
on disk. As first written, `max` over 10 preceding rows took 181 ns a row and over 100,000 rows 361 ns,
both including the sort.

The first version never copied the sorted rows, and each cursor read them through the permutation. A
profile showed a cache miss for each cursor and column. Copying the rows into sorted order, when
memory allows, took the 10-row frame from 200, 223 and 154 ns to 126, 124 and 167 ns in three
alternating runs.

## Windows without PARTITION BY

Such a window gathered all rows on one lane.

| Option | Why not, or why |
|---|---|
| Sort on every lane, and merge on one | Exchanges keep no order, and one lane would still evaluate every row. |
| Sample the key, and partition by range | It needs a new kind of exchange, and a pass before it. |
| **Cut the key's domain into 16,384 ranges, and use them as `PARTITION BY`** | A rewrite of the plan. A second aggregate totals each range, and a join adds the totals of the preceding ranges. |

`rank()` over 9.4M rows, on eight one-lane workers that shared six cores, alternately with the same window in
one constant partition: 1.33, 1.20 and 1.39 s against 2.73, 4.10 and 2.36 s. It costs more CPU time, 6.2 to
6.7 s against 3.7 to 5.6, since the input is stored and read twice, so it starts at 200,000 estimated rows.

A key whose rows crowd into one range gains nothing. [skewed-operators.md](skewed-operators.md) extends the rewrite to
partitions, other functions and keys without a known range.
