# Compact tables, payload dictionaries and branch-free pairs

Continues [lookup-joins.md](lookup-joins.md), in place of [dense-buckets.md](dense-buckets.md). The aim was half of the
joins' CPU time. The result is about nine tenths for each change, and far less only for a small table with strings.
All figures come from four pinned vCPUs of a shared AMD EPYC, with a load average of 70 to 500.

## Problem

The join package had 31% of the workers' samples in `workload/reports` on `unthrottled-8`, and 11% in the 12 queries
on `siltmark-240`. Of the former, reads of tables had 8.5 points, builds about 7, selections 4 and runtime filters 3.
A join with `promotions` took 57 ns a row, because it copied a name for each.

## Roofline

Standalone loops over 2,048 cached rows. The cycles assume 3.5 GHz, which was not measured.

| Kernel | Bytes a row | ns a row | Cycles |
|---|---|---|---|
| A vectorized pass: addresses, flags or a count | 8 to 12 | 0.06 to 0.12 | 0.2 to 0.4 |
| Reading a cell, or gathering a column | 14 to 20 | 0.36 to 0.41 | 1.3 to 1.4 |
| Selecting rows, one at a time | 12 | 0.82 to 0.97 | 3 |
| Selecting 70% and 10% of them through a 64-bit mask | 4; 1.4 | 0.48; 0.14 | 1.7; 0.5 |
| Finding runs one row at a time, and expanding them | 40 | 1.33 | 4.7 |

So a probe of a cached array is within twice its floor of about 1 ns. Builds and large tables are not.

## Changes

Median CPU milliseconds of all joins of a query, from alternating runs with the change on and off. Two workers of 4 GB ran
scale factor 10 with the cache on. Two equal variants differed by up to 6%.

| Change | Query | Runs | Off | On | Worst run, on |
|---|---|---|---|---|---|
| A compact table: cells of 3 to 6 bytes in place of 8, linear probing, and both build passes on one cached partition | q01 | 5 | 873 | 826 | 866 |
| | q05 | 5 | 1,164 | 1,045 | 1,166 |
| | d01 | 5 | 757 | 718 | 751 |
| | d24 | 5 | 1,421 | 1,309 | 1,515 |
| A small table's strings as dictionary codes | d24 | 3 | 1,907 | 1,421 | 1,486 |
| Pairs of duplicate keys are listed without branches | q04 | 5 | 780 | 719 | 770 |
| | d20 | 5 | 1,761 | 1,612 | 1,678 |

The dictionaries were measured before short strings were packed into words, and now serve only the other strings.

These have only one run before and after, on different builds:

| Change | Join | Before | After |
|---|---|---|---|
| Match flags are stored without a test, and listed without a branch | The probes of d14's two right semi joins | 364 | 227 |
| A runtime filter drops NULL keys | d24's join with `promotions`, with dictionaries | 546 | 104 |
| Runs are found through masks, and expanded as a running sum; with the compact table | The probe of q01's join with `baskets` | 524 | 333 |

Not measured alone: selection through masks, partitioning sorted chunks by their bounds, and the order of a composite key.
That order counted only changes, so on one worker the line number of `returns` became more significant than the basket.
The codes were then too skewed for an ordered directory. A decrease now counts four times.

## What failed

- Wrong guess: that a build is bound by memory traffic. The compact build moves an estimated 39 bytes a row in place of 88, but
  q01's took 219 ms against 256. Its three scalar loops take 1.5 to 2.3 ns a row each.
- Wrong guess: that a branch on collisions costs two cycles a row. With 3 to 6 rows in an entry, an eighth of the absent keys
  collide, and q05's joins took 1,311 ms against 1,031 without compact tables. Collisions are now listed, and an entry has 2 to 4 rows.
- Reading the range of cells that a batch covers in address order, before its lookups. In two runs each, the joins of d02 took 15% less,
  of d04 8%, and of q02 and q05 under 3%. A sequential line still took 7.5 ns. It also reads lines that no lookup needs, which
  may lose when all cores share the memory's bandwidth, so it was not kept.

## Not tried

- A merge join on the build's own chunks. It would save the 20 ns a row of a sorted build, but a probe side in another order would search.
- Leaving the rows that a residual condition drops in a chain's batch. Copying the columns to drop 3% of the rows is 40% of d02's probes.

`CpuCosts` is unchanged: the gains are within its error.
