# Lookup joins, array tables and chains

Continues [shared-join-table.md](shared-join-table.md). The goal was a third of the joins' CPU time. The result
is about three quarters on large workers, and less gain on small ones. All figures come from a shared
AMD EPYC with 32 vCPUs and a load average of 100 to 600, so each is given beside an unchanged scan.

## Problem

In the 12 queries at scale factor 10, on two workers of 16 lanes with the buffer cache on, probes had 26% of the
samples, builds 8% and runtime filters 1%. Of the probes' samples:

| Step | Share |
|---|---|
| Reads of the table | 26% |
| Listing pairs, and copying the probe columns | 18% |
| Finding and expanding runs; sorting reads by page | 5%; 4% |

The rest was spread over many short passes, each with an array of its own.

## Roofline

Standalone loops over 2,048 cached rows took 0.03 to 0.3 ns a row if vectorized, 0.3 to 0.6 ns for a gather,
and 0.7 ns to compact a selection. The cycles below assume 3.5 GHz, which was not measured.

| Kernel | Passes | Bytes a row | Cycles a row | Measured now |
|---|---|---|---|---|
| A cached array, all rows match, one field | Offsets, gather, count, unpack | 50 | 3 to 4 | 6 (q01, promotions) |
| Dropping rows, with `n` columns | Selection, `n` gathers | 12 + 20 `n` | 2.5 + `n` | 3 + 2 `n` |
| An array beyond the caches | One overlapped miss, of 5 to 13 ns | Up to 64 more | Up to 45 | 20 to 45 (q02) |
| Runs of ten in a bucket's table | Runs, a tenth of a lookup, expand, unpack | 70 | 8 | 15 (q01, baskets) |
| Building an array | Pack, append, partition, store | 80 | 15 | 30 (lots) to 75 (prices) |

## Changes

Single runs, each with the changes above it. Only large differences count.

| Change | Measured on | Before | After |
|---|---|---|---|
| A probe that fetches words and lists no pairs, with an order-preserving directory and whole chunks moved into partitions | q01's join with baskets; its build | 1.15 s; 0.37 s | 0.75 s; 0.23 s |
| An array of narrow cells, with mixed-radix codes | q02's joins with lots; with prices | 1.48 s; 3.55 s | 1.38 s; 3.97 s |
| A temporal key is the most significant | The read of a price | 22 ns | 11 ns |
| The array's build is partitioned | Its store loop | 35 ns | 13 ns |
| Cells are located and loaded in loops of their own | The same | 15 ns | 6 ns |
| Unmatched rows pass to the next join with a NULL key | q02's four probes of sales | 4.7 s | 4.0 s |
| 16 slots a row in small hashed tables, and NULL flags unpacked without a branch | q05's join with returns | 1.22 s | 0.92 s |
| A scaled directory hashes within an entry | The same, over the scan's time | 0.31 | 0.29 |

Filling the pairs of a range without comparing codes, and locating a single key without coding it, were not
measured alone.

## Result

CPU-seconds of all joins in `EXPLAIN ANALYZE` of the 12 queries, alternately, on 12 shared cores. In parentheses
are those of the scans of `sales`.

| Workers | Before | After | Ratio | Ratio, relative to the scans |
|---|---|---|---|---|
| Two of 4 GB, scale factor 10 | 29.9 (19.9) | 17.6 (16.5) | 0.59 | 0.71 |
| | 24.2 (16.1) | 19.0 (17.0) | 0.79 | 0.75 |
| | 26.3 (17.4) | 22.6 (20.1) | 0.86 | 0.75 |
| Eight of 48 MB, scale factor 1 | 3.49 (1.97) | 3.33 (2.26) | 0.96 | 0.83 |
| | 3.27 (1.90) | 3.05 (2.10) | 0.93 | 0.84 |

Only the runs on small workers verified their answers. Their whole queries gained nothing: 19.6 and 16.2
CPU-seconds before, 20.8 and 17.7 after. In both pairs q12 was slower (1.9 against 3.5 and 2.6), and so was q04
(1.3 against 1.5 and 1.8). The joins' own time explains under 0.1 s of either. The cause was not found.

## What failed

- Wrong guess: that an array needs no partitioning, since lanes store distinct bytes. A broadcast arrives by
  bucket, so every store missed the cache, and the build became slower than that of the general table.
- Wrong guess: that the first batch of the build side shows which key follows time. A table without a date is
  sorted by its distribution key, which made the week the least significant key.
- Copying ranges of selected rows. For eight columns and 3, 5 and 10% of the rows dropped, gathers took 2.2 to
  2.4 ns a row, `System.arraycopy` of each range 2.3, 3.3 and 7.4, and of fixed blocks 3.8, 4.9 and 7.8.
- Compacting a selection by hand-unrolled loops (0.66 ns) or through a bit mask (1.34), against 0.71.
- Batches of 512 rows, to keep a pipeline's arrays cached: q01, q02 and q07 had 30% more samples.

## Not tried

A selection that reaches the aggregate or the exchange; buffers that outlive a bucket; lookups with string
payloads, or for right joins; one group code in place of several payload columns. `CpuCosts` is unchanged,
because aggregates and sorts share its constants for hash tables.
