# Column encodings: entropy-coded bins

## Problem

On `siltmark-240` the disks deliver 691 MB/s and 32 cores serve all workers. One stored bit per
value therefore costs as much time as 5.8 ns of CPU per value. Light encodings are chosen to decode
in under a nanosecond, which is the wrong end of that trade. Most columns of `sales` are skewed
(Zipf products, prices, mostly-zero discounts), and a fixed bit width ignores skew.

## Method

One worker's share of scale factor 30 (1/240 of the keys, 1.26M rows of `sales`) was loaded into 8
buckets, which gives the density of the real cluster. Sizes are exact, and the full load later
agreed to 0.01 bit. Times are the best of at least ten single-column scans, on a 32-core machine
that ran other work; the same code varied by up to a factor of two between runs.

## Options

| Encoding of `sales` | Bits a row | Against Parquet |
|---|---|---|
| zstd Parquet | 113.4 | 1.00 |
| Divisor, runs, delta, then one bit-packed frame (the bin count forced to 1) | 115.2 | 1.02 |
| The same with entropy-coded bins | 74.7 | 0.66 |
| The same with a reference to another column (**chosen**) | 64.0 | 0.56 |

The bit-packed row understates what light cascades can do: it has no dictionary of longs and no
exceptions, which would help `discount_amount` (13.0 bits against 3.5) and `line_number` (6.0
against 1.0). They would not help `product_id` (12.0 against 9.7, with an entropy of 9.56), whose
2,574 values are dense. Bit packing scanned most columns in 1.2 to 3.7 ns a value.

Bins with tANS cover frame of reference, dictionary, sparse and NULL encodings with one decoder,
which matters because 240 JVMs each compile it. Huffman codes were not built: they cannot spend
less than one bit, and several columns need less.

## Decoding time

| ns a value | First version | With runs | With the last two changes |
|---|---|---|---|
| `basket_id` | 10.5 | 2.7 | 1.3 |
| `sale_date` | 3.6 | 0.9 | 0.5 |
| `store_id` | 8.5 | 2.4 | 1.0 |
| `product_id` | 10.1 | 8.0 | 3.0 |
| `net_amount` | 7.9 | 6.4 | 3.9 |
| `quantity` (its code path did not change) | 2.8 | 2.9 | 1.8 |

The last row shows that about a third of the last step is machine noise.

- **Wrong guess: delta plus entropy coding makes run-length encoding unnecessary.** It does for
  size (`basket_id`: 1.83 bits without runs, 1.86 with), but it decodes a symbol for every row.
  Runs were added for speed. The version with runs also gave the offset loop a path without a test
  for wide fields.
- **Wrong guess: the entropy decoder would be the slow part.** Adding the offsets cost more. In
  isolation: 2.4 ns with two tables and one load per value, 1.75 with one packed table, 1.57 with two
  values per load, 1.32 with four (chosen), and 2.2 reading from a `long[]`.
- A lookup without offsets takes 0.37 ns, so a chunk gets one bin per distinct value if that costs
  at most 2% more. It cost `sales` 0.1 bit a row.

## Wide values and selective scans

TPC-H q08 and q17 spent over half their CPU time in the decoders. CPU-seconds of q02, q05, q08, q09,
q11, q17, q19 and q21 at scale factor 3, on two workers; the best of four runs, each step added to the
one above:

| Version | CPU-seconds |
|---|---|
| Before | 8.65 |
| A state's table entry serves as its own shift distance and holds a small value itself; faster runtime filters | 8.26 |
| A loop for offsets too wide for four per load; bit-packed pages decode only selected rows | 5.37 |
| One bin if it costs at most 6% more, in place of 2% (0.8% more stored bytes) | 5.21 |

Wrong guess, again: that the entropy decoder was the slow part. Uniform keys and prices have offsets of
17 bits or more, so every group of four failed its width test and fell back to the general bit reader.
Siltmark's columns had never taken that path.

## Decoding beside joins

With everything cached, on two workers of 4 lanes at scale factor 30, scans took 34% of the CPU time of the
12 queries, and the entropy decoder alone 19%. That was about three times its time in
[DecodeKernels.java](DecodeKernels.java). Joins evict a column's 32 KB table between two pages, and the
decoder's loads depend on each other, so it waited for each miss in turn. `-Dmisses=16000` reproduces that.

| Change, by itself | Before | After |
|---|---|---|
| Load the table and the page into the cache first: `product_id` among misses, ns a row | 2.89 | 1.92 |
| The same in eight queries: the decoder's profile samples; all samples | 2,132; 9,627 | 1,483; 8,981 |
| Keep the four table entries in registers, in place of the states: `product_id` | 1.80 | 1.64 |
| Bins and offsets only for the selected 5% of rows: `net_amount` | 2.94 | 2.28 |
| The same at 30%, so the threshold is 25% | 2.94 | 2.98 |
| Fill long runs: `sale_date` | 0.42 | 0.10 |
| One load for each gamma code (reverted), and one label for each symbol: the header of `product_id` | 0.33 | 0.35 |

Filters also test a column of runs once per run. That was not timed by itself.

The decoder's roofline is its dependency chain: a table load, up to three shifts, a mask and an addition
take about 11 cycles for four values, and it needs 14 (1.2 ns a value). Without its stores it was no faster.
Nor were two interleaved pages (1.2 to 1.5 ns), whose eight states do not fit the registers, or 16 pages in
a vector ([vector-api.md](vector-api.md)). More needs another format, such as two values for each symbol.

## Correlated columns

`lot_id` is 40 times `product_id` plus a weekly base plus a number below 40. Alone it takes 16.9
bits; after subtracting the multiple it takes 6.15. The encoder finds the multiplier as the slope on
which most adjacent rows agree. A query that reads `lot_id` must then read `product_id` too, but
15.8 bits for both is still below 16.9. That became the rule: a reference is taken only if both
columns together are at most 1.1 times the column alone.

Rejected after computing entropies on one file: subtracting a typical value per product lowers
`net_amount` from 9.92 to 8.89 bits and `unit_price` from 8.83 to 6.11. The benchmark's queries all
read `product_id` beside them and would gain, but revenue by store would read 18.6 bits in place of
10.1.

## What loses

Parquet files that list dense keys in order store them almost for free. After hashing into 1,920
buckets a key needs about log2(1920 e) = 12.3 bits, and `inventory` takes 24.2 bits a row against
15.5. All tables together come to 0.634 of Parquet. In the random layout `sales` comes to 0.76,
because the rows of a basket no longer form runs.
