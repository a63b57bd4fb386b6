# Mirroring segment outputs, or recomputing them

When a worker is lost, its share of every finished segment's output is lost with it. Either each
share is also written to another worker's disk, or the query runs again from the start. Both are
built: `trivet.mirror_outputs` is `on`, `off` or `auto`. The default, `auto`, mirrors an output if
its segment is predicted to take at least 5 s and writing the output at most 2% of that.

## The experiment

`small-5` with throttles, scale factor 1, the random layout, the buffer cache off. The query's first
segment takes about 6 s and leaves 9 kB:

```sql
WITH product_sales AS (
  SELECT s.product_id, sum(s.net_amount) AS revenue, sum(s.quantity) AS units
  FROM sales s JOIN baskets b ON b.basket_id = s.basket_id
  WHERE s.scan_time < b.checkout_time AND s.store_id = b.store_id
    AND s.unit_price > s.discount_amount + s.tax_amount
  GROUP BY s.product_id)
SELECT b.channel, count(*), sum(s.net_amount - p.revenue / p.units)
FROM sales s JOIN baskets b ON b.basket_id = s.basket_id
JOIN product_sales p ON p.product_id = s.product_id
WHERE p.revenue > (SELECT avg(revenue) FROM product_sales) AND s.scan_time < b.checkout_time
GROUP BY b.channel ORDER BY 1;
```

With default settings and `kill -9` of a worker after 8.5 s, `EXPLAIN ANALYZE` shows that only the
running segment was repeated:

```
Segment 1: 1 join, output memory, mirrored (459 rows, 9.3 kB)
  Actual: 6.35 s in 1 attempt; ...
Segment 3: 2 joins, output result (4 rows, 78 B)
  Actual, with the segments that it builds on: 8.94 s in 2 attempts; ...
```

The settings alternated, three rounds, on a machine with a load average of 240 to 520. Every run of
a query returned the same rows.

| Seconds | Mirrored | Not mirrored |
|---|---|---|
| This query, no fault | 17.0, 11.0, 12.0 | 12.3, 12.2, 27.5 |
| This query, a worker killed after 8.5 s | 17.4, 17.7, 26.4 | 22.8, 23.4, 23.9 |
| q11, no fault (`on` against `off`) | 18.0, 26.0, 11.3 | 13.1, 16.8, 14.8 |

After a kill the mirror saved 5.4 and 5.7 s, about the first segment's time. In the third round it
lost 2.5 s, in the run with the highest load average. Without a fault, its cost is far below this
machine's noise, so these runs do not measure it; they should be repeated on a quiet one.

## What the default does not do

- At this scale the default mirrors none of the 12 queries or the 30 ad hoc ones. Their long segment
  is the last, whose output is the result. With 12 MB of memory it mirrors one output, of q11.
- An output that is small enough for the 2% rule rarely has to leave memory. A default plan has a
  mirrored boundary that is entirely on disk when the segment's own tables fill the memory and the
  link is the bottleneck
  (`QueryRecoveryTest.queryWithDefaultSettingsResumesFromADiskBoundary`).

## A wrong suspect

A broken connection does not say which end is at fault, so a query may first avoid the healthy end.
It also forgot that worker's copies for good. If the faulty end held the other copy, one fault could
then repeat a mirrored segment. Found by reading the code; an avoided worker now keeps its copies
unless it has really failed.
