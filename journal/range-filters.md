# Runtime filters by a key's range

## Problem

A global runtime filter sends every build key to every worker, so on 240 workers the search declines it above some
10,000 keys. In the random layout q10 then repartitioned all 32M baskets to match those of one quarter, and q04 all 305M
sales to match half of their range. Identifiers that rise with a date make the range alone selective.

## Options

| Option | Result |
|---|---|
| **Send each lane's minimum and maximum** | Built. It is one comparison pair for each build row, and two values for each lane. |
| OR the tasks' bitmaps of a dense key | Not built. By arithmetic q08 would send 1 GB in place of about 2.4 GB, with one more exchange. |
| A first pass over the probe side, whose range filters the build side | Not built, since it reads the key twice. The search may swap the sides instead (d06).  |
| **The range of the probe scan's page indexes** | Built for joins per bucket, where it needs no message: keyed q06, d01 and d20. By arithmetic q06 reads a third of its baskets. Its time was not measured. |

The estimator propagates ranges through the join graph on the samples: a fiscal quarter bounds `sale_date`, and the sample
rows of those dates bound `basket_id`.

## Gain

Three alternating runs with and without `trivet.disabled_optimizations = range_filters`, cache on, on a machine with a
load above 100. Bytes are exact; CPU seconds are noisy. Median (worst).

| Cluster | Query | MB without | MB with | CPU without | CPU with |
|---|---|---|---|---|---|
| 8 workers, scale factor 1, random | d06 | 13.9 | 2.1 | 0.57 (0.65) | 0.26 (0.48) |
| | d20 | 77.5 | 27.9 | 1.75 (2.19) | 0.95 (1.03) |
| 24 workers, scale factor 3, keyed, `disk_rate_factor` 20 | d10 | 113.6; 48.8 in one run | 38.8 | 4.03 (4.15) | 2.54 (2.54) |

q03, q04, q10 and d18 gain nothing on 8 workers. They get a range filter on 240, where only predictions
exist: 2.79 to 1.99 s for q04 in the random layout, and under 11% for the others.

## Two cost errors found on the way

- A co-located filter was credited with the selectivity of all join keys, also those that its scan lacks. d24 therefore
  joined a product of suppliers and stores, at 145M rows. On 24 workers it sent 407 MB in 23.4 CPU seconds, and now sends
  165 MB in 11.7 (one warm run each).
- A filter also reduced the price of emitting the matches, and further matches of a row cost no table access. d04 then
  built on 10M sales and probed 1.2M prices.

A replicated table's payload now filters later build sides (d04's weeks), and a dimension that a later join filters passes
that on to the probe scan (q05). Neither gain was measured apart from the noise.
