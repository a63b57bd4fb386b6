# The baseline

Commit `bfca7f59fb3c`, tagged `baseline`, is the first with `trivet benchmark` and the first on which
all 12 queries equalled DuckDB's answers at scale factor 30 on `siltmark-240` in both layouts. Every
later version is measured against it with:

```sh
./trivet benchmark queries --profile siltmark-240 --scale-factor 30 --layout keyed
```

## Its figures

Measured seconds on an otherwise idle machine (32 AMD EPYC vCPUs, 128 GB, JDK 25), throttles on, cache
off. Keyed: three cluster starts, each with one warmup pass and one timed pass. Random: one pass on
cold JVMs, so it is not comparable with a warm figure.

| Query | Keyed, median | Keyed, worst | Keyed, first run (median) | Random, cold |
|---|---|---|---|---|
| q01 | 3.16 | 3.28 | 10.98 | 22.62 |
| q02 | 7.04 | 7.05 | 16.62 | 24.64 |
| q03 | 1.98 | 2.00 | 5.74 | 6.44 |
| q04 | 2.11 | 2.15 | 5.41 | 8.56 |
| q05 | 2.90 | 2.97 | 6.29 | 10.18 |
| q06 | 1.08 | 1.17 | 2.72 | 3.48 |
| q07 | 5.86 | 5.97 | 11.34 | 13.27 |
| q08 | 1.80 | 1.85 | 3.45 | 4.13 |
| q09 | 3.06 | 3.09 | 4.84 | 4.21 |
| q10 | 0.49 | 0.51 | 1.53 | 1.18 |
| q11 | 21.36 | 23.33 | 33.52 | 36.69 |
| q12 | 2.97 | 3.48 | 4.39 | 4.73 |
| Geometric mean | **2.88** | 2.90 | | **7.81** |

The cluster started in 23 to 29 s. Loading 432M rows took 96 s keyed and 120 s random.

## What it showed

The guess was that the disks would set the pace. They do only for the light queries: q02, q07 and q11
are bound by the 32 cores. Of q02's samples on a part-warm cluster, about half were operators, a quarter
the JIT compiler (240 JVMs each compile the same code) and a fifth sockets.

q11 sent 18.7 GB, because two column comparisons were each guessed to keep a third of the rows and keep
nearly all, and because receipt codes travelled through two exchanges. q09 repartitioned all of `sales`
twice.

## The first comparison, and a regression that only 240 workers showed

Commit `9ba94136cea2`, alternated with the baseline three times, added a JIT policy, late lookups for
top-N joins, a local filter for q09, and eager aggregation.

| | q06 | q09 | q11 | Geometric mean | CPU seconds of a whole run |
|---|---|---|---|---|---|
| Baseline | 1.08 | 3.06 | 21.36 | 2.88 | 7,339 |
| `9ba94136cea2` | **4.27** | 2.06 | 10.92 | 2.81 | 4,729 |

Eager aggregation grouped q06 by `customer_id` before the join. A quarter of the baskets have no
customer, so 7.6M rows with a NULL key crossed one link. On five workers a quarter is about a fair
share, which is why no small run showed it. The planner now prices the most frequent value of an
aggregate's exchange key, NULL included, as it already did for joins. In a second alternating
comparison, commit `350f0fab390f` ran q06 in 1.33 s against the baseline's 1.19 s, and had a geometric mean
of 2.61 s against 3.03 s. The baseline itself was 5% slower there than in the first comparison, on another
machine of the same size.

## The first run under load

At 40 queries an hour the 95th percentile was 12.5 s, 4.6 times the median.
The long waits were q07 and q11, up to 22 and 26 s against 6 and
11 s alone. Disks and links serve the shortest query first, but the heavy queries are bound by CPU,
which overlapping queries share evenly. The next steps are to order lanes' CPU time by remaining work,
and to admit fewer CPU-bound queries at once. Neither has been tried.
