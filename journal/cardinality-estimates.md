# Estimates, and surviving wrong ones

## Design

Filters run on a 1,200-row sample. A join's row count is a product of one factor per input, key class and
condition, so it is the same in every order. Each column keeps two distinct counts: what is left, for
grouping, and its key space before filters on other columns, for joins.

## Corrections that real plans forced

| Case | Before | Change |
|---|---|---|
| q11's two inequalities between columns | A third each; they pass 99% and 94% | Integrate over both ranges. `on_hand_units > quantity` is now right. `scan_time < checkout_time` is estimated at a half, because the ranges cannot show the correlation. |
| TPC-DS q72: one year of a 200-year calendar, against five years of sales | 9,600 rows estimated; the plan sent 266 MB | Restrict a key space to the range that the largest table references. It now sends 3.4 MB. |
| `GROUP BY substr(receipt_code, 1, 3)` | 3 million groups estimated for 3,700, and no partial step | A computed key always gets the partial step, which bypasses itself if it does not reduce. |

## Correlated filters on two tables

The 30 joins of `workload/adhoc` were first run on `dense-40` in the random layout, at scale factor 30,
once each on a busy host. The prediction was within 25% of the measured time for 22, and 6 ran much faster than predicted. Two were bad: a03 and
a04 filter `baskets` and `sales` by conditions that nearly imply each other.

| | Estimated rows | Actual rows | Predicted s | First plan s | With the risk priced, three runs |
|---|---|---|---|---|---|
| a03 | 211,000 | 4.4 million | 2.5 | 5.6 | 2.9, 2.5, 2.5 |
| a04 | 65,000 | 4.1 million | 0.8 | 10.6 | 2.3, 1.7, 1.8 |

Both plans replicated the underestimated join, which then spilled on every worker, for a predicted gain
of under 4% over the best right-deep plan. An underestimate costs a repartitioning in proportion, but it
costs a broadcast that much on every link. So the search prices the broadcast of a join at 8 times its
estimate, capped by the join's largest input. That fixed both queries without a restart; they are therefore no longer
held out.

For errors that this margin does not cover, a broadcast has a row limit, and exceeding it restarts the
query with a corrected estimate. The limit includes the time that a restart would lose, since q11's
candidates exceed their estimate 15 times after 15 s of work. The restart's gain has not been measured;
`ReplanningTest` shows only that it happens once and gives the right answer. Its first version restarted
three times, because each new plan aggregated early and replicated the same rows under another name.

## Comparisons between two tables

`scan_time < checkout_time` passes 99% of q11's rows and was estimated at a half. That was harmless until
hash tables shrank by 2 bytes a row. q11 as written then fitted in memory on `single-disk-40`, was priced at
7.6 s, just below its late lookups, sent 17.9 GB and took 25.8 s. Samples cannot show such a correlation,
because two tables' samples hardly join. The estimate of a comparison between two inputs is now the square
root of the independent one, since too low a guess costs more than too high a one. q07's comparison of
dates, which was nearly right, is now too high by two thirds. String bytes got twice their CPU price in the
same change, so the two were not measured apart.

## Computed keys

A computed column was assumed to have as many values as its inputs, so a join on `x / 1000000` looked
selective and could come first. An expression over one table's columns is now evaluated on that table's
sample, and its distinct count is used if the sample repeats each value four times on average. An
expression over several tables, or over an aggregate's output, still gets the upper bound.

## Guesses that became one row

| Case | Estimated | Actual | Change |
|---|---|---|---|
| f07: `row_number() = 1`, after one correction | 66,000 | 2.1 million | One row for each partition |
| a19: a CTE joined with itself | 527,000 | 8.2 million | Both uses have the same keys left |
| An invoice's account equals its booking's | 66 | 9.6 million | A filter that keeps a tenth: 954,000 |
| `stores CROSS JOIN calendar LEFT JOIN sales` | 438 million | 19 million | A composite key may span several left inputs |
| The time of TPC-DS q47, which groups by brand and category | 3.1 s | 0.8 s | Columns' correlation in the sample, and one exchange for the aggregate and both windows: 1.0 s |

Wrong guesses:

- **The Chao1 estimator for several grouping columns.** It took the skew of products for dependence, and gave 2,900 groups
  for more than 14,000. Pairs of equal sample rows, against what independent columns would give, do not have that bias.
- **Damping every equality that closes a cycle** was rejected on paper: the composite key from `sales` and `calendar` to
  `store_prices` is a cycle too, and is as selective as it looks. Only lookups of one row by unique keys count.
- **Clamping a set's estimate to one row before applying factors** turned a factor of 16 million into 16 million rows.
- **A residual priced by the join's output** made a join on `line_number` alone look cheap. It is now priced by the pairs.

Windows were priced as packed rows at 60 ns. They hold about 60 bytes a row and take about 300 ns, so a23 was predicted at
0.73 s for 3.5 s. It is now predicted at 1.3 s, and takes 1.9 s with a faster window operator.
