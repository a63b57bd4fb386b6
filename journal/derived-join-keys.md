# Joins on OR and BETWEEN

## Problem

A join without an equality compared all pairs. For 12 million charges and 150,000 accounts that is 2 × 10^12
comparisons, so the query never ended.

## Options

| Option | Verdict |
|---|---|
| One join for each arm of the OR, below a union | Computes or stores both inputs for each arm, and fixes the join order. Kept only for outer, semi and anti joins whose left keys differ, which cannot repeat left rows. |
| Repeat rows for each arm inside the join search | Chosen. Any pair of input sets can use it, and every distribution and the spill work unchanged. |
| An interval index in the join operator | Not built. It needs a replicated side, or a second way to partition. |
| Bins of the point's range as a key | Chosen. A band of constant width has at most two bins. For others the bin count is limited so that a repeated row has 8 matches on average. |

## Results

60 workers on 8 cores, a quarter of `siltmark-240`'s data, single runs. The nested loops were not timed.

| Join | Seconds |
|---|---|
| 14 million charges to 545 periods | 1.6 |
| Four large tables, then accounts by booker or payer | 12.4 |
| 8 million baskets to those within 10 seconds in the same store | 6.2 |
| `EXISTS` within a week, on a key with 8% of the rows | 6.6, and over 45 before |

## Wrong guesses

- The keys alone were not enough. The OR was estimated at 182 billion rows for 12 million, and the band of 10 seconds at
  559 billion, which misprices all that follows. Both now have estimates of their own, unless other keys connect the inputs.
- The last row needed no bins. Its subquery was not grouped, because only a single hot key counted as a reason, and the
  join's cost ignored that a key which is hot on both sides has the square of its rows as pairs.
- A derived key is computed on every row, so `LEFT JOIN b ON a.y <> 0 AND 100 / a.y BETWEEN b.low AND b.high` divided by zero.
  The plan that runs after such an error now derives no key from a conjunct that can fail, and may compare all pairs.
- 8 matches for each repeated row do not bound a semi join, which needs one. 200,000 bands that each cover two thirds of the
  range became a build side of about 3 billion rows (computed; the query was canceled after 4 s). A mean band of the sample now
  spans at most 8 bins, and that query takes 2.9 to 4.6 s on 4 shared cores, against 2.0 s without derived keys. Bounds that are
  computed, or come from two tables, have no such limit.
