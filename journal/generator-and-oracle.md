# Generating and verifying Siltmark without DuckDB

Model-labelled.

## The problem

Scale factor 30,000 has 432 billion rows. A sixteenth of it took 20 minutes on 480 cores, two thirds of that in DuckDB, which
generated Parquet files and computed a partial result of each of the 36 query variants on them. One machine that was 2.5 times as slow
as the others held up the end, because shares were fixed. The client then needed a copy of every machine's result files.

## The rows are functions

Every value is a pure function of the seed and a key, as it was in SQL. Each column has its own SplitMix64 stream, read at the key's
position. Zipf ranks interpolate in a table of 1,024 quantiles from `StrictMath`. `Math.pow` was rejected without a trial: its last bit may differ
between machines, and even between the interpreter and compiled code, and one differing rank would make the oracle disagree with the loaded rows.

The generator adds values one at a time to column arrays. That is far from the limit of vectorized code, and is already a small part of a load.
DuckDB reads the same batches through a table function, so its Parquet encodings are the ones that it chose before. An appender would have held a
slice in memory, about 400 MB for each thread. The engine's own Parquet writer would have put engine code into DuckDB's input.
`siltmark-text` is still a script over those views. `freight` used only the macros, which are now `workload/macros.sql`.

## The oracle

A join is a function call, so the oracle needs no hash table. One scan computes each basket with its lines once, and gives it to
every variant whose filter it passes. Each variant adds to a dense array. The hard part is results that do not merge in little space.

| Query | Naive partial result at full size | Solution |
|---|---|---|
| q03 | 68M to 180M rows | Their count, and the sum of their hashes |
| q05 | 1.7M groups from each part | A part has one region, so a sixth of them |
| q06 | 40 bits for each of 120M customers, for each of 3 years | Its own scan, divided by customer. The distinct counts then add up. |
| q10 | Tens of millions of groups | Its own scan, divided by promotion. Each task keeps its top 500. |
| q12 | A bit for each of 37 billion shelves | A task is one week of about 120 stores, so it sees all sales of its shelves. |

A basket's store is random, so a task finds its stores' baskets by computing the store of every basket of the week. With 24 store groups that is 2.5 more
draws for each sale.

New sales still repeat stored baskets under new ids. So they change no distinct count of q06 and no selling shelf of q12, and a snapshot is the
stored result plus a scan of the repeated baskets. That is also a weakness: those two counts cannot reveal a missing load, only the sums beside them can.

## The queue

| Option | Why not, or why |
|---|---|
| Fixed shares | A slow machine sets the time. |
| A row in a claims table | Its seal competes with the large loads for the workers' encoders, and reading it is a query from every machine. |
| **An empty load with a label** | One catalog entry decides the winner, and one read of `system.loads` gives all claims and all finished parts. |
| Heartbeats | They find a dead machine sooner, but not a slow one, and need a commit from every machine every few seconds. |
| **Repeating overdue parts** | One rule for both. The part's label lets only one attempt commit. |

All machines start at once, so each picks at random among the first few unclaimed parts, and doubles that window after a collision.

### The size of a part

A part is one load, and writes one section to each bucket for which it has rows. Staged rows take twice their stored size, so with 240 machines a part
can be about a thousandth of the data.

| Parts | Sections of `sales` in a bucket at full size | Cost |
|---|---|---|
| Ranges of time (the first version, `dcc34f07`; still used for the random layout) | 680 of 2 MB | Compaction rewrites the table, up to twice. Without it, a column's run on a disk is shorter than a seek. |
| A few loads that all machines write together (not built) | 7 of 185 MB | Staged rows cannot be withdrawn, so a dead machine aborts a tenth of the work, and a slow one cannot be repeated. |
| **Four ranges of time, each cut into ranges of buckets** | 4 of 320 MB | A part hashes the key of every id of its range: 170 hashes for each basket. The generator must know the key's hash. |

The third was first rejected as too costly, by an estimate that assumed one range of time. It also needed a change to compaction, which merged any 8 loads of similar
size, even if they had no bucket in common. A user's files are seldom divided by bucket, so a user's parallel load behaves like the first row.

Two loaders put scale factor 8 on three workers, all on three shared cores, with `--part-rows 3000000`. These are single runs, and the machine was busier during the
first: its loaders' CPU time and its queries' time were 1.7 to 1.9 times those of the second. So the nodes' gain is about 1.5 times, not 2.8.

| Parts | Loads of `sales`: committed, then stored | Nodes' CPU-s | Loaders' CPU-s, with the oracle |
|---|---|---|---|
| Ranges of time | 28, merged to 7 | 222 | 130 |
| Ranges of time and of buckets | 28, and still 28 | 80 | 72 |

In a third run, a third loader was killed during its first part. Another repeated that part, and all 12 answers were right. 60 loaders that started at once, as
threads of one process, finished 173 parts without an error or a second attempt. More than one machine has not been tried here.

## CPU time

`trivet benchmark generator`, in CPU-µs for each row of the database, on an AMD EPYC. The larger size ran beside other work, with a load average of 45 to 68 on 32 cores.

| | Scale factor 30 | Scale factor 30,000 |
|---|---|---|
| Generator | 0.081, without the selection of buckets | 0.115 |
| Oracle: the common scan | 0.133 | 0.287 |
| Oracle: q06's scan | 0.028 | 0.041 |
| Oracle: q10's scan | 0.002 | 0.018, from one of its 102 tasks |

A task of q06 took three minutes at full size, against an estimate of one. So those parts now come first in the queue, and the task tests the cardholder
before the unpredictable kind of card. The figures are from before that change. The common scan is the place to gain more: it draws each basket's store
24 times, and its loops branch on random values.

By arithmetic, not by measurement, the 315 partial results of the full size take about 0.9 GB in the cluster, nearly all for q05, and the merged one 50 MB of heap.

## Sizes, before and after

Bits for each row at scale factor 3 on three workers, as the mean of seeds 1 to 3, from `trivet benchmark queries --compare-parquet`. The totals differ by 0.1% as stored,
and by less as Parquet. Only `calendar.is_holiday` differs by over 5%: it has about 30 true values in 36 bytes, and the old seeds differ from each other by 31%.

| Column | Stored, SQL | Stored, Java | Change | Parquet, SQL | Parquet, Java | Change |
|---|---|---|---|---|---|---|
| `calendar.calendar_date` | 0.05 | 0.05 | +0.0% | 16.63 | 16.63 | +0.0% |
| `calendar.week_id` | 0.07 | 0.07 | +0.0% | 4.01 | 4.01 | +0.0% |
| `calendar.fiscal_year` | 0.08 | 0.08 | +0.0% | 0.57 | 0.57 | +0.0% |
| `calendar.fiscal_quarter` | 0.09 | 0.09 | +0.0% | 0.65 | 0.65 | +0.0% |
| `calendar.month_number` | 0.23 | 0.23 | +0.0% | 1.05 | 1.05 | +0.0% |
| `calendar.day_name` | 1.12 | 1.12 | +0.0% | 1.36 | 1.36 | +0.0% |
| `calendar.is_holiday` | 0.26 | 0.29 | +13.0% | 0.79 | 0.84 | +6.4% |
| `categories.category_id` | 0.33 | 0.33 | +0.0% | 17.00 | 17.00 | +0.0% |
| `categories.category_name` | 6.20 | 6.20 | +0.0% | 12.40 | 12.40 | +0.0% |
| `categories.department` | 6.13 | 6.13 | +0.0% | 10.93 | 10.93 | +0.0% |
| `categories.is_perishable` | 1.13 | 1.13 | +0.0% | 3.00 | 3.00 | +0.0% |
| `stores.store_id` | 6.34 | 6.34 | +0.0% | 23.72 | 23.72 | +0.0% |
| `stores.store_name` | 20.69 | 20.69 | +0.0% | 38.90 | 38.90 | +0.0% |
| `stores.region` | 14.62 | 14.62 | +0.0% | 25.38 | 25.38 | +0.0% |
| `stores.store_format` | 11.86 | 11.86 | +0.0% | 29.24 | 29.33 | +0.3% |
| `stores.floor_area` | 15.45 | 15.17 | -1.8% | 34.39 | 34.02 | -1.1% |
| `stores.opened_date` | 12.78 | 12.78 | +0.0% | 34.39 | 34.94 | +1.6% |
| `suppliers.supplier_id` | 0.77 | 0.77 | +0.0% | 19.54 | 19.54 | +0.0% |
| `suppliers.supplier_name` | 14.15 | 14.15 | +0.0% | 28.46 | 28.46 | +0.0% |
| `suppliers.country` | 6.92 | 6.92 | +0.0% | 18.62 | 18.62 | +0.0% |
| `suppliers.tier` | 2.62 | 2.62 | +0.0% | 13.69 | 13.69 | +0.0% |
| `products.product_id` | 9.08 | 9.08 | +0.0% | 15.41 | 15.41 | +0.0% |
| `products.product_name` | 96.65 | 96.54 | -0.1% | 36.09 | 36.03 | -0.2% |
| `products.brand` | 34.62 | 34.87 | +0.7% | 9.22 | 9.20 | -0.2% |
| `products.category_id` | 8.41 | 8.41 | +0.0% | 9.67 | 9.67 | +0.0% |
| `products.supplier_id` | 7.35 | 7.35 | +0.0% | 7.57 | 7.57 | +0.0% |
| `products.is_private_label` | 2.45 | 2.46 | +0.1% | 1.36 | 1.36 | +0.0% |
| `products.list_price` | 12.24 | 12.22 | -0.1% | 10.40 | 10.53 | +1.3% |
| `promotions.promotion_id` | 9.83 | 9.83 | +0.0% | 15.06 | 15.06 | +0.0% |
| `promotions.promotion_name` | 64.46 | 64.46 | +0.0% | 6.14 | 6.14 | +0.0% |
| `promotions.mechanic` | 29.98 | 30.47 | +1.6% | 5.14 | 5.14 | +0.0% |
| `promotions.media` | 16.34 | 16.32 | -0.1% | 3.62 | 3.62 | +0.0% |
| `promotions.supplier_funded` | 3.27 | 3.21 | -2.0% | 1.55 | 1.55 | +0.0% |
| `promotions.discount_percent` | 6.49 | 6.46 | -0.6% | 5.72 | 5.72 | -0.1% |
| `customers.customer_id` | 14.10 | 14.10 | +0.0% | 15.44 | 15.44 | +0.0% |
| `customers.segment` | 3.50 | 3.49 | -0.2% | 2.65 | 2.74 | +3.7% |
| `customers.age_band` | 3.87 | 3.87 | +0.1% | 3.59 | 3.58 | -0.2% |
| `customers.postcode` | 17.61 | 17.61 | +0.0% | 22.83 | 22.82 | -0.0% |
| `customers.household_size` | 2.86 | 2.86 | +0.0% | 2.95 | 2.95 | +0.0% |
| `customers.home_store_id` | 5.10 | 5.10 | +0.0% | 5.12 | 5.12 | +0.0% |
| `customers.joined_date` | 5.44 | 5.44 | +0.0% | 16.49 | 16.50 | +0.0% |
| `lots.lot_id` | 9.30 | 9.30 | +0.0% | 8.31 | 8.31 | +0.0% |
| `lots.product_id` | 5.60 | 5.60 | +0.1% | 0.24 | 0.24 | +0.0% |
| `lots.supplier_id` | 5.45 | 5.43 | -0.5% | 4.95 | 4.96 | +0.1% |
| `lots.warehouse_code` | 4.69 | 4.69 | +0.0% | 4.97 | 4.97 | +0.0% |
| `lots.batch_code` | 36.01 | 36.01 | +0.0% | 46.11 | 46.11 | -0.0% |
| `lots.received_date` | 0.17 | 0.17 | +0.0% | 6.22 | 6.20 | -0.3% |
| `lots.expiry_date` | 7.50 | 7.48 | -0.3% | 8.34 | 8.34 | +0.1% |
| `lots.unit_cost` | 8.75 | 8.78 | +0.3% | 10.20 | 10.07 | -1.3% |
| `lots.is_recalled` | 0.05 | 0.05 | +0.0% | 0.03 | 0.03 | +0.0% |
| `store_prices.store_id` | 0.02 | 0.02 | +0.0% | 0.01 | 0.01 | +0.0% |
| `store_prices.product_id` | 0.71 | 0.71 | +0.0% | 0.42 | 0.42 | +0.0% |
| `store_prices.week_id` | 7.36 | 7.36 | +0.0% | 0.01 | 0.01 | +0.0% |
| `store_prices.shelf_price` | 7.16 | 7.20 | +0.5% | 9.48 | 9.40 | -0.8% |
| `store_prices.competitor_price` | 7.63 | 7.65 | +0.2% | 9.83 | 9.83 | +0.0% |
| `store_prices.display_location` | 1.59 | 1.59 | +0.0% | 1.60 | 1.60 | -0.2% |
| `inventory.store_id` | 0.02 | 0.02 | +0.0% | 0.03 | 0.03 | +0.0% |
| `inventory.product_id` | 0.74 | 0.74 | +0.0% | 2.04 | 2.04 | +0.0% |
| `inventory.week_id` | 7.38 | 7.38 | +0.0% | 0.01 | 0.01 | +0.0% |
| `inventory.on_hand_units` | 9.00 | 9.00 | +0.0% | 9.11 | 9.10 | -0.0% |
| `inventory.wasted_units` | 1.82 | 1.82 | +0.0% | 2.12 | 2.12 | +0.0% |
| `inventory.stockout_hours` | 1.11 | 1.11 | +0.0% | 1.66 | 1.66 | +0.0% |
| `baskets.basket_id` | 6.55 | 6.55 | +0.0% | 8.22 | 8.22 | +0.0% |
| `baskets.store_id` | 4.71 | 4.71 | +0.0% | 4.98 | 4.99 | +0.3% |
| `baskets.customer_id` | 10.89 | 11.18 | +2.7% | 13.55 | 13.50 | -0.4% |
| `baskets.basket_date` | 0.11 | 0.11 | +0.0% | 0.02 | 0.02 | +0.0% |
| `baskets.checkout_time` | 16.58 | 16.58 | +0.0% | 38.08 | 38.06 | -0.0% |
| `baskets.channel` | 1.80 | 1.80 | +0.0% | 1.80 | 1.80 | +0.0% |
| `baskets.tender_type` | 2.30 | 2.30 | +0.0% | 2.63 | 2.62 | -0.1% |
| `baskets.line_count` | 4.49 | 4.49 | +0.0% | 5.25 | 5.28 | +0.6% |
| `baskets.receipt_code` | 44.00 | 44.00 | +0.0% | 55.19 | 55.20 | +0.0% |
| `sales.basket_id` | 1.22 | 1.22 | +0.0% | 4.44 | 4.44 | +0.0% |
| `sales.line_number` | 0.98 | 0.98 | +0.0% | 1.35 | 1.34 | -0.7% |
| `sales.sale_date` | 0.04 | 0.04 | +0.0% | 0.01 | 0.01 | +0.0% |
| `sales.store_id` | 1.00 | 1.00 | +0.0% | 1.81 | 1.81 | +0.0% |
| `sales.product_id` | 8.49 | 8.49 | +0.0% | 9.74 | 9.75 | +0.0% |
| `sales.promotion_id` | 3.23 | 3.23 | +0.0% | 3.80 | 3.80 | +0.0% |
| `sales.lot_id` | 4.49 | 4.48 | -0.2% | 16.03 | 16.04 | +0.1% |
| `sales.quantity` | 1.51 | 1.51 | +0.0% | 1.86 | 1.86 | -0.2% |
| `sales.unit_price` | 8.79 | 8.76 | -0.3% | 10.60 | 10.58 | -0.2% |
| `sales.discount_amount` | 3.48 | 3.51 | +0.8% | 5.46 | 5.50 | +0.7% |
| `sales.net_amount` | 9.96 | 10.02 | +0.5% | 11.82 | 11.87 | +0.5% |
| `sales.tax_amount` | 5.17 | 5.18 | +0.2% | 7.12 | 7.11 | -0.0% |
| `sales.scan_method` | 1.09 | 1.09 | +0.0% | 1.17 | 1.17 | +0.0% |
| `sales.scan_time` | 10.00 | 10.00 | +0.0% | 31.28 | 31.28 | +0.0% |
| `returns.basket_id` | 13.60 | 13.60 | +0.0% | 7.86 | 7.86 | +0.0% |
| `returns.line_number` | 4.74 | 4.74 | +0.0% | 5.42 | 5.43 | +0.2% |
| `returns.return_date` | 0.31 | 0.31 | +1.1% | 7.32 | 7.32 | +0.0% |
| `returns.reason` | 2.37 | 2.37 | +0.0% | 2.71 | 2.71 | +0.0% |
| `returns.refund_amount` | 10.33 | 10.41 | +0.8% | 12.05 | 12.14 | +0.7% |
