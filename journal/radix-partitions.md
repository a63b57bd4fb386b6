# Aggregates and windows in cache-sized partitions

## Problem

In a profile of the 24 `reports` queries on `unthrottled-8`, aggregation was about 28% of all samples, and 17% were two
hash slot lookups. Partial aggregates with large tables cost 35 to 80 ns a row. On `siltmark-240`, q12's final
aggregate cost 76 ns a row. The cores share 32 MB of third-level cache, so only what fits a core's 1 MB is fast.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A persistent table for each partition, behind a lock | Each needs its own buffers and spill files, on workers of 48 MB. |
| Compact the buffered rows into partial results when memory is short | Two row formats and a new spill path. It would reduce more than abandoning does. |
| Groupjoin | It helps q12 and d10 only, and its table misses the cache too. |
| **Buffer packed rows by hash in front of the existing operators, and abandon that when it does not suit** | One mechanism for aggregates, windows and rank filters. It also saves the local exchange. Spilling is unchanged. |

## Rooflines

The bounds are estimates from instruction counts. The times are from micro-benchmarks on a loaded machine.

| Kernel | Bytes a row | Bound (cycles) | Measured (ns) |
|---|---|---|---|
| Counting sort by partition | 7, in the cache | 3 | 1.4 to 1.8 |
| Write and read a run | 16 a word, plus 2, in memory | 5 a word | not timed alone |
| Find or add a group, 10 rows a group | 20, in the cache | 6 | 4.3 |
| One sum, 1,000 groups | 28, in the cache | 2 | 1.1 |
| One count, 1,000 groups | 20, in the cache | 1.5 | 0.5 |
| The JDK's sort of 8,192 longs, which a radix sort replaced | 24 a radix pass | 4 a pass | 14.5 |

Inside queries a partitioned aggregate costs 15 to 40 ns a row, three to eight times the sum of these bounds. The slot
lookup takes 5 to 7 ns there against 1.9 alone, probably because the runs and the joins evict its table.

## Results

Two workers on four cores, scale factor 10, buffer cache on. The figures are the CPU milliseconds of all aggregates,
windows, sorts, filters and projections, in the best of three runs (two for `analyst` before). The builds ran one after
another, **not alternately**, at load averages of 50 to 300. A repeat of one build differed by up to 1.8 times.

| Query | Before | Partitions, expression kernels | And runs, larger arrays, costs | And hash windows, reused buffers |
|---|---|---|---|---|
| d02 | 1,293 | 1,140 | 486 | |
| d03 | 7,222 | 2,797 | 1,048 | |
| d04 | 1,019 | 1,032 | 523 | 704 |
| d07 | 3,295 | 1,636 | 1,285 | 1,441 |
| d10 | 3,338 | 1,562 | 948 | |
| d13 | 620 | 1,226 | 448 | |
| d17 | 2,698 | 981 | 906 | |
| d22 | 942 | 950 | 916 | 1,217 |
| d23 | 3,257 | 2,023 | 1,579 | 2,331 |
| q04 | 3,011 | 1,084 | | |
| q06 | 1,269 | 422 | | |
| q12 | 15,164 | 8,179 | 4,864 | |
| analyst a01 | 11,933 | | 2,987 | 4,109 |
| analyst a14 | 5,887 | | 2,016 | 1,607 |
| analyst a23 | 11,134 | | 7,769 | 4,710 |

The changes within a column were not measured separately.

## Wrong guesses

- That partitioning always pays from 64,000 groups. d13 doubled, since its 80,000 keys index an array. Such a table
  now grows to 260,000 groups.
- That it pays for any row. analyst a25's partial step went from 5.7 to 11.9 s, copying decimals as byte strings. Rows
  with strings now keep the large table, and decimals stay longs through grouping sets. It was not timed again.
- That a small table suffices for clustered keys. d03 still took 26 ns a row, beside a join with a large table.
  Combining adjacent rows without a table takes 7 ns.
- That scatter loops wait for store addresses. Loading four indexes first changed a sum from 1.09 to 1.05 ns.

## What remains

- A partial step that is partitioned and removes only two thirds of its rows costs as much as it saves (q12 on two
  workers: 39 ns a row). The planner does not offer the plan without it.
- The collector copies runs that are smaller than a region, for up to a third of the operator's time.
- A final aggregate after combined runs still hashes every group, since nothing proves that a key is complete.
- Rank filters over millions of keys, and several distinct counts in one query.
