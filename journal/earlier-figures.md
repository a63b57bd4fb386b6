# Figures of earlier builds

These tables were in `docs/performance` until newer builds outdated them. Each names its commit, and some mix several. They ran on one machine with
32 AMD EPYC vCPUs, with the buffer cache off and verified answers, unless stated. [The docs](../docs/performance/queries.md) have the current figures.

## Two full-size workers

```sh
./trivet benchmark queries --profile real-node-2 --scale-factor 125 --layout keyed   # or random
```

This needs 22 GB for the Parquet files and 35 GB for the cluster during the load. The keyed run is at `dd3f90b2`.
The random run is at `fab6002a`, with `--warmups 0`, on a machine whose cores other programs kept busy. "Disks" is the
time that three disks of 200 MB/s need for the query's bytes without seeks.

| Query | Keyed | worst | Disks | Random | worst | Disks |
|---|---|---|---|---|---|---|
| q01 | 9.7 | 9.9 | 8.2 | 13.5 | 14.1 | 8.8 |
| q02 | 13.9 | 14.1 | 10.3 | 17.1 | 25.2 | 12.4 |
| q03 | 4.9 | 5.3 | 2.9 | 6.0 | 6.3 | 3.6 |
| q04 | 7.0 | 7.6 | 5.4 | 10.3 | 10.6 | 7.0 |
| q05 | 10.4 | 10.7 | 8.5 | 13.7 | 13.8 | 11.7 |
| q06 | 3.4 | 3.5 | 2.3 | 4.2 | 4.2 | 2.5 |
| q07 | 16.4 | 16.4 | 11.6 | 20.6 | 22.6 | 13.7 |
| q08 | 7.9 | 8.0 | 6.7 | 10.0 | 10.1 | 8.9 |
| q09 | 7.8 | 8.0 | 6.1 | 7.9 | 7.9 | 6.7 |
| q10 | 1.6 | 1.6 | 0.5 | 1.9 | 1.9 | 0.8 |
| q11 | 23.3 | 23.7 | 17.7 | 30.4 | 30.6 | 22.3 |
| q12 | 9.3 | 9.4 | 7.0 | 13.8 | 14.3 | 8.6 |
| **Geometric mean** | 7.9 | | | 10.0 | | |

The disks limit every query: the keyed ones read 55 GB and use 1,036 CPU-seconds, 32 s of all cores. The rest is
seeks, and the build of large replicated tables, during which the disks wait.

| Figure | Value | Command, with the same profile and scale factor |
|---|---|---|
| A full scan's share of the sequential rate: two disks, one disk | 85%, 89% (one run) | `benchmark scan` |
| Longest garbage collection pause: keyed, random | 220 ms, 554 ms | `benchmark queries` |
| Peak resident memory over `memory_bytes`; the pool was not full | 0.99 | the same |
| Load of 1.8 billion rows from Parquet, on the busy machine | 265 s, 6.8M rows/s, with a loader of 3.8 GB | the same |
| A join table of over 600M rows a worker; a filter of over 50M keys | 20.6 s; 21.2 s (one run) | `benchmark queries --query-directory workload/thresholds` |

`--compare-duckdb` needs more than 128 GB at this scale.

## 240 throttled workers

```sh
./trivet benchmark queries --profile siltmark-240 --scale-factor 30 --seed 53 --warmups 2 --runs 1 \
  --set trivet.buffer_cache=on
```

Keyed layout. `2cd86d88` alternated three times with the release `4b242d6e`, each time on a restarted cluster. A pass with the
cache off followed each run, on the same processes. Each cell has the median and, in parentheses, the worst run. The release has no
ahead-of-time cache and requests no kernel time slice. Both help only JVMs that share a host, so that part of the gain does not
apply to real machines.

| Query | Cache on: release | `2cd86d88` | Cache off: release | `2cd86d88` | MB sent, cache on: release | `2cd86d88` |
|---|---|---|---|---|---|---|
| q01 | 1.44 (1.46) | 0.67 (0.83) | 2.60 (2.61) | 2.13 (2.14) | 30 | 7 |
| q02 | 8.14 (8.31) | 4.04 (4.06) | 7.31 (7.75) | 4.65 (4.67) | 4438 | 1642 |
| q03 | 1.52 (1.54) | 0.85 (0.90) | 1.71 (1.90) | 1.53 (1.57) | 30 | 16 |
| q04 | 1.17 (1.33) | 1.05 (1.09) | 1.73 (1.78) | 1.93 (1.93) | 6 | 1 |
| q05 | 2.67 (2.85) | 1.57 (1.67) | 3.46 (3.47) | 2.63 (2.67) | 1194 | 481 |
| q06 | 1.54 (1.63) | 0.69 (0.73) | 1.75 (1.82) | 1.00 (1.04) | 314 | 212 |
| q07 | 8.53 (8.90) | 3.07 (3.45) | 6.92 (7.20) | 4.62 (4.72) | 4381 | 1481 |
| q08 | 0.91 (1.12) | 0.61 (0.66) | 1.91 (1.94) | 1.93 (1.96) | 75 | 72 |
| q09 | 7.49 (7.53) | 1.12 (1.14) | 2.67 (2.71) | 2.05 (2.14) | 875 | 204 |
| q10 | 0.54 (0.55) | 0.31 (0.36) | 0.72 (0.76) | 0.51 (0.53) | 7 | 1 |
| q11 | 6.95 (8.77) | 4.49 (4.56) | 10.18 (10.67) | 5.93 (6.08) | 4945 | 1438 |
| q12 | 3.21 (3.29) | 2.92 (2.97) | 3.90 (3.91) | 2.90 (3.08) | 1881 | 1833 |
| **Geometric mean** | 2.46 (2.61) | 1.33 (1.34) | 2.86 (2.90) | 2.20 (2.20) |  |  |

That is 1.85 times the release's speed with the cache on, and 1.30 times with it off. Without q09, which the release runs
slower with the cache than without, the first ratio is 1.66. With the cache off, q04 is 11% slower than in the release.
The load took 85 s against 94 s (one run).

The random layout, with `--layout random --seed 52 --warmups 1` and the cache on, alternated in the same way:

| Query | Release | `cb07a39d` | MB sent: release | `cb07a39d` |
|---|---|---|---|---|
| q01 | 4.05 (4.10) | 2.72 (2.90) | 2772 | 631 |
| q02 | 21.20 (22.21) | 6.10 (6.70) | 9398 | 2480 |
| q03 | 1.83 (1.92) | 1.58 (1.67) | 93 | 196 |
| q04 | 4.11 (4.33) | 2.98 (3.01) | 2471 | 1263 |
| q05 | 4.08 (4.59) | 3.18 (3.30) | 2552 | 862 |
| q06 | 3.14 (3.67) | 1.68 (1.90) | 883 | 644 |
| q07 | 16.66 (21.27) | 5.05 (5.31) | 7287 | 2048 |
| q08 | 2.70 (2.77) | 1.87 (1.88) | 2845 | 391 |
| q09 | 9.07 (12.12) | 2.78 (3.05) | 3317 | 1262 |
| q10 | 1.39 (1.44) | 0.66 (0.68) | 260 | 29 |
| q11 | 14.01 (14.34) | 10.47 (10.77) | 11280 | 5487 |
| q12 | 4.02 (4.23) | 3.26 (3.68) | 2481 | 2233 |
| **Geometric mean** | 5.08 (5.24) | 2.84 (2.87) |  |  |

That is 1.78 times the release's speed. With the cache off, that layout took 4.00 s (worst 4.22 s) at `ec5d42e9`, with
`--seed 7 --runs 1` on three newly started clusters.

The first query on a cold cluster takes over 10 s, because 240 JVMs compile the same code.

### What limits each keyed query

At `e404332` on a slower machine, where one build disturbed the run. The disks deliver 691 MB/s in all, the links 2,304 MB/s, and the machine 32 CPU-seconds a second. Each
column is the time that one resource needs if the query's work is spread perfectly. Message counts are
from `trivet benchmark scale`; a message costs about 0.1 ms of CPU, which the CPU column includes.

| Query | Disk | Network | CPU | Messages | Time of the messages | Measured |
|---|---|---|---|---|---|---|
| q01 | 1.70 | 0.00 | 1.71 | 26K | 0.08 | 2.64 |
| q02 | 2.23 | 1.85 | 5.61 | 566K | 1.77 | 7.91 |
| q03 | 0.64 | 0.01 | 1.11 | 28K | 0.09 | 1.84 |
| q04 | 1.14 | 0.00 | 1.48 | 16K | 0.05 | 2.07 |
| q05 | 1.77 | 0.57 | 2.85 | 135K | 0.42 | 3.35 |
| q06 | 0.51 | 0.09 | 0.98 | 19K | 0.06 | 1.58 |
| q07 | 2.51 | 1.86 | 4.98 | 606K | 1.89 | 6.89 |
| q08 | 1.42 | 0.03 | 1.04 | 24K | 0.07 | 1.86 |
| q09 | 1.29 | 0.34 | 1.44 | 71K | 0.22 | 2.11 |
| q10 | 0.15 | 0.00 | 0.43 | 12K | 0.04 | 0.73 |
| q11 | 3.47 | 2.41 | 6.83 | 749K | 2.34 | 9.07 |
| q12 | 1.50 | 0.81 | 2.76 | 179K | 0.56 | 3.54 |

Roofline over measured time is 0.71 for the median query. CPU limits all but q08, and ties with the disks in q01. In q02, q07 and q11 the
event loops take about a third of it, because a worker's 12 MB of exchange buffers allow blocks of only
8 KB for each of 240 peers. JIT compilation takes up to 13% more in a cluster's first minutes.

## Beside DuckDB and the baseline

```sh
./trivet benchmark queries --profile unthrottled-8 --scale-factor 30 --runs 1 --compare-duckdb
./trivet benchmark queries --profile dense-40 --scale-factor 30 --runs 1
```

Keyed layout. Commit `6034711` alternated three times with the `baseline` tag on an idle machine. DuckDB
has its tables loaded and uses all cores.

| Query | `unthrottled-8`: baseline | worst | Trivet | worst | DuckDB | `dense-40`: baseline | worst | Trivet | worst |
|---|---|---|---|---|---|---|---|---|---|
| q01 | 1.18 | 1.30 | 0.87 | 0.95 | 1.78 | 1.98 | 2.30 | 1.91 | 2.23 |
| q02 | 4.12 | 5.36 | 3.17 | 3.24 | 6.11 | 4.47 | 4.68 | 4.02 | 4.30 |
| q03 | 0.47 | 0.51 | 0.34 | 0.37 | 1.27 | 0.88 | 0.90 | 0.85 | 0.97 |
| q04 | 0.78 | 0.82 | 0.69 | 0.69 | 1.22 | 1.24 | 1.24 | 1.30 | 1.31 |
| q05 | 1.55 | 1.63 | 1.10 | 1.22 | 1.54 | 2.02 | 2.05 | 2.02 | 2.10 |
| q06 | 0.43 | 0.43 | 0.37 | 0.38 | 0.62 | 0.67 | 0.68 | 0.71 | 0.72 |
| q07 | 3.47 | 4.38 | 2.37 | 2.50 | 4.98 | 3.82 | 3.92 | 4.09 | 4.14 |
| q08 | 0.50 | 0.50 | 0.40 | 0.42 | 0.42 | 1.45 | 1.45 | 1.48 | 1.49 |
| q09 | 1.31 | 1.68 | 0.84 | 0.88 | 0.79 | 2.01 | 2.02 | 2.04 | 2.09 |
| q10 | 0.18 | 0.38 | 0.14 | 0.14 | 0.15 | 0.29 | 0.30 | 0.28 | 0.28 |
| q11 | 14.79 | 18.54 | 3.86 | 4.22 | 7.02 | 18.87 | 19.53 | 4.98 | 5.09 |
| q12 | 2.80 | 2.86 | 2.21 | 2.46 | 4.75 | 3.33 | 3.51 | 3.66 | 3.96 |
| **Geometric mean** | 1.28 |  | 0.89 |  | 1.51 | 1.93 |  | 1.74 |  |

Trivet takes 0.58 to 0.59 of DuckDB's time, and 373 to 402 CPU-seconds against 814 to 887. It is 4 to 11%
slower on q09. On `dense-40` the median query takes 1.96 s (98 s projected); q12 is 10% slower than at
the baseline, and nearly all of the gain is in q11.

## Beside Trino

```sh
./trivet benchmark queries --profile unthrottled-8 --scale-factor 30 --layout random
```

Eight workers each, on the same machine. Trivet is at `479ba68`, and builds disturbed its run. Trino 476
has [its tuned settings](../peers/README.md), and ran each query once, after a pass at scale factor 1 and
without compression. Its bytes are from a second run, with LZ4.

| Query | Trivet | worst | Trino | MB sent: Trivet | Trino with LZ4 |
|---|---|---|---|---|---|
| q01 | 2.15 | 2.32 | 16.21 | 2252 | 2753 |
| q02 | 8.47 | 8.54 | 37.29 | 7555 | 6922 |
| q03 | 0.41 | 0.63 | 3.40 | 18 | 544 |
| q04 | 4.16 | 4.61 | 9.09 | 2267 | 1674 |
| q05 | 2.31 | 3.93 | 11.55 | 2174 | 2927 |
| q06 | 0.46 | 0.52 | 4.63 | 391 | 984 |
| q07 | 3.14 | 5.02 | 37.28 | 2438 | 11861 |
| q08 | 0.50 | 0.51 | 3.67 | 86 | 99 |
| q09 | 0.91 | 0.93 | 7.47 | 889 | 559 |
| q10 | 0.12 | 0.12 | 2.07 | 4 | 10 |
| q11 | 5.47 | 5.57 | 53.50 | 8150 | 33256 |
| q12 | 6.11 | 6.26 | 14.80 | 1894 | 1111 |
| **Geometric mean** | 1.55 |  | 10.44 |  |  |

Trivet is 6.8 times as fast, and at least 2.2 times on each query. It exchanges 28.1 GB in all against
62.7 GB, but more than Trino on q02, q04, q09 and q12: it does not compress on links that are not its limit.

## The 240-worker cluster

| Figure | Value | Command |
|---|---|---|
| Start of 243 processes | 27 to 31 s | `trivet cluster up` |
| A trivial join, warm: median and worst of 50 | 106 and 225 ms | `trivet benchmark queries --query-directory workload/trivial --warmups 100 --runs 50` |
| Load of 432M rows from Parquet, throttles off | 95 s keyed, 92 s random | `trivet benchmark queries` |
| Stored bytes per replica, keyed, against zstd Parquet | 0.63x | the same, with `--compare-parquet` |
| Resident memory, loaded and running queries (`350f0fa`) | 67 GB | `trivet benchmark resources` |
| CPU use when idle (`350f0fa`) | 0.72 cores | the same |
| Bytes of `EXPLAIN ANALYZE` plus control messages, against the operating system's counters (`350f0fa`) | within 1.1% | the same |

## Beyond Siltmark's joins

Trivet runs on `unthrottled-8` with its buffer cache off, and alternates with DuckDB 2.0, which has its
tables in memory. Every answer was verified. The machine has 32 AMD EPYC vCPUs and 128 GB. TPC-H had all
of it; **the other sections had six of its cores while other work ran**, so their ratios are approximate.
The TPC runs are not audited.

### TPC-H, scale factor 10

```sh
./trivet benchmark tpch --profile unthrottled-8 --scale-factor 10 --compare-duckdb
```

At `401edb9` the geometric mean is **0.91 times DuckDB's**, and the worst ratio of medians is 2.24. Times
are seconds, over three runs after one pass. The first run of q01 is the first query of a cold cluster.

| Query | Median | Worst | First run | DuckDB | Ratio |
|---|---|---|---|---|---|
| q01 | 0.143 | 0.162 | 0.857 | 0.127 | 1.12 |
| q02 | 0.152 | 0.245 | 1.078 | 0.068 | 2.24 |
| q03 | 0.098 | 0.109 | 0.424 | 0.132 | 0.74 |
| q04 | 0.081 | 0.092 | 0.410 | 0.091 | 0.89 |
| q05 | 0.182 | 0.187 | 0.475 | 0.140 | 1.30 |
| q06 | 0.040 | 0.044 | 0.109 | 0.024 | 1.65 |
| q07 | 0.104 | 0.112 | 0.426 | 0.130 | 0.80 |
| q08 | 0.128 | 0.134 | 0.390 | 0.168 | 0.77 |
| q09 | 0.221 | 0.226 | 0.590 | 0.338 | 0.65 |
| q10 | 0.212 | 0.220 | 0.452 | 0.313 | 0.68 |
| q11 | 0.082 | 0.087 | 0.290 | 0.036 | 2.24 |
| q12 | 0.065 | 0.066 | 0.161 | 0.092 | 0.70 |
| q13 | 0.268 | 0.287 | 0.457 | 0.260 | 1.03 |
| q14 | 0.041 | 0.044 | 0.074 | 0.092 | 0.45 |
| q15 | 0.061 | 0.065 | 0.143 | 0.060 | 1.02 |
| q16 | 0.127 | 0.129 | 0.193 | 0.292 | 0.43 |
| q17 | 0.115 | 0.121 | 0.178 | 0.083 | 1.38 |
| q18 | 0.228 | 0.263 | 0.453 | 0.318 | 0.72 |
| q19 | 0.082 | 0.082 | 0.177 | 0.107 | 0.76 |
| q20 | 0.074 | 0.076 | 0.157 | 0.114 | 0.65 |
| q21 | 0.240 | 0.249 | 0.499 | 0.234 | 1.03 |
| q22 | 0.082 | 0.087 | 0.229 | 0.099 | 0.83 |

In q02 and q11 the CPU roofline is a fifth to a third of the time. The rest is planning, a chain of small
exchanges, and code that is not yet fully compiled. The worst run of q02 took 3.6 times DuckDB's median.

### TPC-DS, scale factor 1

```sh
./trivet benchmark tpcds --profile unthrottled-8 --scale-factor 1 --compare-duckdb
```

At `017406d`, with four lanes a worker, all 103 statements run. The geometric mean is 0.095 s, **1.94 times
DuckDB's**, and 10 statements take more than three times as long. At this size most of that is the fixed
cost of a distributed query.

| Worst | Seconds | DuckDB | Ratio | Cause |
|---|---|---|---|---|
| q04 | 0.966 | 0.198 | 4.9 | Division and sums of `numeric` values, and seven string keys |
| q09 | 0.216 | 0.050 | 4.3 | 15 scalar subqueries each scan the same table |
| q33 | 0.140 | 0.036 | 3.9 | The branches of a union run in turn, each with several exchanges |

### Operators, scale factor 3

```sh
./trivet benchmark queries --profile unthrottled-8 --scale-factor 3 --query-directory workload/operators --compare-duckdb
```

These times are from a quarter of that profile: two workers of 5 GB on a machine with 8 cores, at `85547f8`, over three
runs. The geometric mean is 1.34 times DuckDB's, and eight entries take over twice as long.

| Query | Median | Worst | DuckDB | Ratio |
|---|---|---|---|---|
| `group_decimal38` | 1.640 | 1.780 | 0.327 | 5.02 |
| `ln_decimal` | 0.302 | 0.330 | 0.083 | 3.64 |
| `sum_case` | 0.157 | 0.200 | 0.065 | 2.40 |
| `window_global` | 0.188 | 0.206 | 0.078 | 2.40 |
| `group_string` | 0.191 | 0.214 | 0.086 | 2.21 |
| `count_distinct` | 2.350 | 2.435 | 1.067 | 2.20 |
| `join_decimal38` | 0.473 | 0.561 | 0.232 | 2.04 |
| `filter_text` | 0.138 | 0.141 | 0.068 | 2.02 |
| `group_many` | 1.253 | 1.325 | 0.665 | 1.88 |
| `group_string_few` | 0.121 | 0.128 | 0.066 | 1.83 |
| `filter_regex` | 0.112 | 0.136 | 0.066 | 1.70 |
| `window_sliding` | 2.735 | 3.965 | 1.660 | 1.65 |
| `sort_offset` | 0.118 | 0.122 | 0.076 | 1.55 |
| `join_string` | 0.249 | 0.256 | 0.176 | 1.42 |
| `statistics` | 0.168 | 0.184 | 0.164 | 1.03 |
| `join_full_outer` | 0.171 | 0.183 | 0.188 | 0.91 |
| `window_rank` | 0.680 | 0.693 | 0.944 | 0.72 |
| `join_not_in` | 0.140 | 0.142 | 0.222 | 0.63 |
| `join_anti` | 0.186 | 0.236 | 0.300 | 0.62 |
| `percentile` | 0.287 | 0.287 | 0.559 | 0.51 |
| `window_top` | 0.128 | 0.143 | 1.605 | 0.08 |

A 38-digit value is computed as a byte string, where DuckDB has 128-bit integers. DuckDB takes the logarithm of a
decimal in floating point. Several distinct counts in one query exchange each row once per count.

### Loading and fetching

```sh
./trivet benchmark transfer --profile unthrottled-8 --scale-factor 0.1
```

At `8f08f1c`, for 1.02M rows of 14 columns (80 MB of CSV), over three runs. Trivet syncs two replicas;
PostgreSQL runs with `fsync` off, and DuckDB loads into memory.

| Path | Median (s) | Worst | Peer | Peer's median | Ratio |
|---|---|---|---|---|---|
| `trivet load` from CSV | 1.30 | 1.43 | DuckDB | 0.45 | 2.91 |
| `COPY FROM` through `psql` | 2.14 | 2.31 | PostgreSQL | 2.92 | 0.73 |
| `COPY TO` through `psql` | 2.02 | 2.06 | PostgreSQL | 1.75 | 1.15 |
| All rows through JDBC | 3.02 | 3.04 | PostgreSQL | 2.40 | 1.26 |
| All rows through psycopg | 5.24 | 5.25 | PostgreSQL | 4.27 | 1.23 |

`./trivet benchmark result` streams 102M rows of five integers through JDBC in 46 s, of which 2 s pass before the first
row. Sorted, they take 60 s and 15 s. These are the worse of two runs on 8 cores.

### Spilling joins

```sh
./trivet benchmark spill --profile low-memory-4 --runs 1 --warmups 0
```

At `ac3180e`, on four workers of 16 MB, without a peer. The first row includes the cold start.

| Each input, over the cluster's memory | Seconds | Disk MB |
|---|---|---|
| 1x | 2.1 | 346 |
| 2x | 1.2 | 764 |
| 5x | 3.7 | 2,999 |
| 10x | 7.7 | 6,725 |
| One key of 5x a worker's memory | 1.8 | 880 |

## Scaling

### On one machine

On one machine with 8 vCPUs and 32 GB, at scale factor 0.01 for each worker (`ac3180e`). All nodes share
its cores, so the time grows with their count. This series has not been run on a larger machine.

| Workers | Time, geometric mean | Messages | Connections | Coordinator CPU seconds |
|---|---|---|---|---|
| 15 | 0.33 | 797 | 153 | 0.25 |
| 30 | 0.44 | 2,117 | 528 | 0.21 |
| 60 | 0.83 | 6,261 | 1,953 | 0.26 |
| 90 | 1.31 | 11,419 | 4,278 | 0.29 |

### 32 machines, beside Trino

32 worker machines with 2 vCPUs each, scale factor 30, commit `ac3180e`.

```sh
trivet benchmark queries --directory DIR --profile unthrottled-32 --scale-factor 30 --layout random --warmups 2
trivet benchmark queries --directory DIR --profile siltmark-240 --scale-factor 30 --runs 2
```

Trino 476 has [its tuned settings](../peers/README.md), one worker with a 6 GB heap on each machine, and a
local copy of the Parquet files. It ran each query once after a warm-up at scale factor 3, and then once
more with LZ4. It had less warm-up than Trivet, and its second pass is the warmer one.

| Query | Trivet, unthrottled, random layout: median of 3 | worst | Trino | Trino, LZ4 | Trivet, 240 throttled workers, keyed: mean of 2 |
|---|---|---|---|---|---|
| q01 | 2.68 | 2.84 | 23.5 | 13.0 | 2.54 |
| q02 | 9.74 | 10.7 | 65.8 | 44.8 | 10.7 |
| q03 | 0.37 | 0.59 | 11.1 | 8.18 | 1.82 |
| q04 | 2.70 | 3.34 | 17.1 | 11.6 | 2.03 |
| q05 | 3.15 | 3.62 | 18.2 | 17.4 | 3.81 |
| q06 | 0.90 | 0.97 | 10.9 | 7.11 | 1.91 |
| q07 | 13.3 | 13.4 | 59.1 | 45.8 | 10.0 |
| q08 | 2.02 | 2.16 | 11.9 | 7.03 | 2.11 |
| q09 | 4.10 | 4.18 | 14.0 | 9.27 | 2.50 |
| q10 | 0.68 | 0.93 | 6.69 | 4.40 | 0.69 |
| q11 | 19.4 | 31.0 | 81.6 | 58.8 | 12.4 |
| q12 | 3.18 | 3.18 | 17.8 | 15.8 | 4.36 |
| **Geometric mean** | **2.89** | | 20.5 | 14.4 | 3.26 |

Trivet is 5.0 times as fast as Trino with LZ4, and at least 2.3 times on each query. It exchanges 37 GB
against 89 GB. Its median query takes four times its CPU roofline, which leaves out the tunnels' CPU time.
q11 varied from 12 to 31 s between runs there, for a reason that is not known.

### The fixed cost of a query

```sh
trivet benchmark queries --profile siltmark-240 --scale-factor 30 --query-directory workload/trivial \
    --warmups 100 --runs 50
```

The query joins two small hash-distributed tables, so every worker takes part.

| Cluster | Median | Worst |
|---|---|---|
| 240 workers on one machine with 32 vCPUs (`479ba68`) | 106 ms | 225 ms |
| 1,000 workers on 17 machines (`757a846`; 20 runs after 60) | 252 ms | |

Each worker spends about 11 ms of CPU on it, [spread over cold code](plan-deduplication.md).

### 30 to 1,000 workers

| Workers | Worker machines | Time, geometric mean | Messages | Connections | Coordinator CPU seconds | Plan and control MB | Worker CPU seconds |
|---|---|---|---|---|---|---|---|
| 30 | 1, with 4 vCPUs | 1.44 | 3,415 | 528 | 0.46 | 0.47 | 6.1 |
| 60 | 1 | 1.46 | 8,914 | 1,953 | 0.42 | 0.89 | 12.5 |
| 120 | 2 | 1.80 | 27,155 | 7,503 | 0.65 | 1.9 | 28.3 |
| 240 | 4 | 2.36 | 91,570 | 29,403 | 0.87 | 3.7 | 72.8 |
| 1,000 | 17 | 2.92 | 331,735 | 96,914 | 2.02 | 16.8 | 318 |

The first three rows are from commit `ac3180e`, and the others from a build that has the changes of
`757a846` but predates its merge.

![Time, messages, connections and coordinator CPU against the worker count](../docs/images/scaling.svg)

## The shape follows the hardware

The four `*-12mb` profiles, random layout, `--variants plan_for_...`, each on 4 machines, at `6cf494d`
(`single-disk-40-12mb`: `a6f3753`). A segment is its join count and its boundary: **m**emory, **d**isk,
**h**ybrid or **r**esult.

| Profile | q02 | q07 | q12 |
|---|---|---|---|
| dense | 1m 2d 1h 1m 3r | 1h 1m 1m 2m 4r | 1d 1m 3h 1r |
| single-disk | 1m 2d 1h 1m 3r | 1h 1m 1m 6r | 1d 1m 3h 1r |
| flash | 1m 1d 1h 1m 1m 3r | 1h 1m 1m 2m 4r | 1m 1m 4r |
| slow-link | 1m 2d 1m 1d 1h 1m 1r | 1m 2d 1h 1m 1m 2d 1r | 1m 1m 1m 3r |

The time of the plan for other rates, over that of the profile's own plan:

| Runs on | Query | Own plan | For dense | For single-disk | For flash | For slow-link |
|---|---|---|---|---|---|---|
| dense | q02 | 26.2 (26.8) | | same plan | 1.31 | 1.03 |
| | q07 | 13.6 (14.2) | | 1.32 | same plan | over 1.37 |
| | q12 | 8.50 (8.91) | | 1.03 | 1.28 | 1.06 |
| single-disk | q07 | 22.6 (25.1) | 1.03 | | 0.90 | 1.27 |
| | q12 | 12.3 (12.6) | same plan | | 0.99 | 1.05 |
| flash | q02 | 12.0 (12.0) | 0.98 | 0.98 | | over 1.52 |
| | q07 | 8.15 (8.29) | same plan | over 1.55 | | over 1.55 |
| | q12 | 5.09 (5.41) | 1.20 | 1.20 | | 1.01 |
| slow-link | q02 | 45.5 (45.7) | 1.09 | 1.09 | 1.11 | |
| | q07 | 32.1 (32.2) | 1.04 | 1.04 | 1.04 | |
| | q12 | 15.4 (16.4) | 1.13 | 0.99 | 1.13 | |

The plan for other rates is found on the cluster that runs it, with that cluster's CPU speed, so it can
differ in a segment from the first table's. q02 on single-disk has no valid runs
([journal](segment-boundaries.md#an-unexplained-slow-period)).

## Against the published method

`--variants published --cutoff 5`, one run each, on 4 to 7 machines, at `87b60e7` (`dense-40`: `6cf494d`, with
a cutoff of 6). Geometric means of its time over the default's; stopped runs make them lower bounds.

| Profile, layout | Queries | Ratio, at least |
|---|---|---|
| `siltmark-240`, random | all but q02, q07 and q11 | 3.09 |
| `dense-40`, keyed | 12 | 4.34 |
| `single-disk-40`, keyed | 12 | 3.68 |
| `single-disk-40`, random | 12 | 2.82 |
| `flash-40`, keyed | 12 | 4.43 |
| `slow-link-40`, keyed | 12 | 4.75 |
| Geometric mean | | **3.8** |

Each of its four settings alone, in the same run on `dense-40`:

| `repartition` | `runtime_filters = off` | `segmented_by_memory` | `uniform` |
|---|---|---|---|
| at least 2.66 | 1.35 | 1.25 | 1.19 |

## Planning time

`planning_seconds` of q07, which has ten tables, is 0.069 s on `siltmark-240` (the median of seven, random
layout, 5 machines). A plan that spills is searched twice.
