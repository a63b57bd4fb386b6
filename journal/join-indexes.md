# Joins on ranges and disjunctions

## Problem

A join tested its residual on all pairs of rows with equal keys, or on all pairs. A join on `OR` of 400,000 rows
a side was canceled after 6.4 s, where its rewrite as a union took 0.5 s. Lists of row values had the same product.

## Options

| Option | Verdict |
|---|---|
| One join for each arm, below a union | Not built. It computes both inputs for each arm, and has no form for a full join. |
| Derived keys (a3b67e70): repeat rows for each arm, or for each bin of a range | It partitions like any join. But the bin width is a guess, wide ranges multiply the rows, and the preserved side of an outer join cannot be repeated. |
| **Indexes in the join table that list candidates** | Chosen. The residual still decides, so all join types, spills and restarts work unchanged, and an index may be lossy. |

Each bound becomes `build <= probe` on longs, by a complement if necessary. Ranges in both directions, bands and overlaps are then one
query: the points below a corner. Rows are sorted by the first coordinate within their key. An interpolated cell finds the end of the prefix,
a running minimum says whether another candidate exists, and a tree of minimums finds it. So one wide range among narrow ones costs a
logarithm, and not a scan. An arm of an `OR` skips the candidates of earlier arms.

The roofline, computed and not measured: a search reads about five arrays and divides once, or about 40 cycles in cache. The index takes 46 bytes a row.
The constants in `CpuCosts` are estimates too.

## Results

All figures come from 4 cores of a heavily loaded machine. Single runs, against each query's rewrite as an equijoin:

| Query | Seconds | Rewrite |
|---|---|---|
| `OR`, 400,000 rows a side | 1.67 | 0.86 |
| Null-safe `OR` | 0.70 | 0.73 |
| `BETWEEN`, 2 million by 50,000 | 1.03 | 1.09 |
| Key and validity range, 1 million by 400,000 | 0.82 | 1.25 |
| 10 million rows in a list of 5,000 pairs | 1.02 | 0.80 |

10 million sales, in three runs that alternated with DuckDB 1.5.1 on the same cores:

| Join | Trivet (s) | DuckDB |
|---|---|---|
| 122 months | 0.42 to 0.58 | 5.9 to 8.8 |
| 1,801 overlapping promotions | 0.55 to 0.94 | 7.1 to 8.4 |
| The same, as a left join | 0.80 to 1.04 | 7.8 to 10.4 |
| The same, as a semi join | 0.37 to 0.64 | 0.23 to 0.42 |
| A million of them, by key and validity, with 50,000 rates | 0.46 to 1.10 | 2.4 to 3.7 |

DuckDB still wins the semi join, probably by joining only the 3,650 distinct dates.

## What failed

The first differential run passed although no plan had an index: the choice never reached the physical join. Only the test of `EXPLAIN` showed that.
