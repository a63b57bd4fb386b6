# The CPU time and the space of a bulk load

Model-labelled. [load-speed.md](load-speed.md) has the earlier work.

## Problem

Scale factor 30,000 has 432 billion rows. On 960 cores, each CPU-µs a row costs 7.5 minutes. Release e135abfc took about 2 for `sales`, and
5 to 7 for tables with text. A load needed twice the space of its result, and compaction rewrote the first loads of a parallel
bulk load while the others ran.

## The limit

A row of `sales` has 14 values, and takes 16.5 bytes staged and 7.8 stored. This counts a simple pass over a value as 0.5 ns.

| Step | Work | ns a row |
|---|---|---|
| Parquet | Zstandard on 14.5 bytes (measured: 37 ns), and 3 passes | 60 |
| Writer | 6 passes: copy, sketch, scatter, slice, range, pack | 40 |
| Sockets and files | 2 × 16.5 bytes sent and received, 2 × 7.8 written, at 1 GB/s | 80 |
| One encoder | 9 passes, an entropy coder at 2 ns a value, and the sort | 100 |
| All | | 280, or 380 if both replicas encode |

## Results

CPU times count whole processes, and both replicas. **The goal of 1 CPU-µs a row is met on three cores, but not on 32.** These are 203 million rows of `sales`
(scale factor 20, seed 91) from 40 Parquet files, into eight workers of 3 GB that had just started, on a machine with 32 cores that ran nothing else. The versions
alternated, and all six runs gave the same count and sums.

| | CPU-µs a row | Loader | Wall time |
|---|---|---|---|
| e135abfc | 3.33, 3.13, 2.93 | 0.86, 0.89, 0.91 | 41, 32, 30 s |
| b0881a25 | 1.96, 1.80, 1.79 | 0.95, 0.74, 0.80 | 25, 23, 23 s |

So the nodes' time is halved, and the loader's has hardly changed. Why a row costs twice as much here as below was not examined. Nine JVMs and the loader compile
their code, and the 32 virtual cores may share physical ones.

In all other runs, two workers of 3 GB and the loader ran on 3 cores of a busy 32-core machine. These are 81 million rows of `sales` from Parquet, on workers that had just started, alternately:

| | CPU-µs a row | Loader | Wall time | A worker's peak space over its result | Stored |
|---|---|---|---|---|---|
| e135abfc | 1.58, 1.49 | 0.52, 0.49 | 54, 51 s | 1.48, 1.59 | 633.3 MB |
| 4f78336b | 0.96, 0.92 | 0.39, 0.35 | 34, 31 s | 1.00, 1.00 | 635.3 MB, in four parts |

This is `trivet benchmark ingest --scale-factor 1.5 --runs 1`, once for each version. With 9 to 15 million rows, the start of the loader's JVM is 0.3 to 0.6 µs of each load.
DuckDB 2.0 writes one copy, and has a figure from each run, which shows how the machine's speed changed.

| CPU-µs a row | e135abfc | 4f78336b | Its loader | DuckDB | At most twice DuckDB's? |
|---|---|---|---|---|---|
| `sales` from Parquet | 2.26 | 1.38 | 0.85 | 0.59, 0.57 | No |
| `sales` from CSV | 2.38 | 2.00 | 1.38 | 1.22, 1.43 | Yes |
| `sales` by `INSERT ... SELECT` | 1.17 | 0.66 | | 0.32, 0.31 | Nearly |
| `lineitem` from Parquet | 5.34 | 3.05 | 1.43 | 1.04, 1.19 | No: 2.6 times |
| `lineitem` from CSV | 5.23 | 3.43 | 2.20 | 2.22, 2.44 | Yes |
| `lineitem` by `INSERT ... SELECT` | 2.68 | 1.42 | | 0.86, 1.05 | Yes |
| `keys` from Parquet | 5.46 | 3.60 | 1.75 | 0.72, 0.91 | No: 4.0 times |
| `keys` from CSV | 5.18 | 4.35 | 2.46 | 1.34, 1.76 | No: 2.5 times |
| `keys` by `INSERT ... SELECT` | 3.74 | 2.93 | | 0.47, 0.72 | No: 4.1 times |

An `INSERT` of one row took 34.8 and 36.6 ms before and 36.0 and 36.9 now, and one of 1,000 rows 68.8 and 48.8 before and 75.3 and 50.1 now. Those are medians of interleaved statements
on that busy machine, with the data on tmpfs. They do not exclude a loss of a few percent.

With two loaders and ten loads on real processes, no merge began until the last had committed. The merge then took 1.6 times the table's space.

## Each change

The machine was shared, and equal runs differed by up to three times. So these are shares of single profiles (async-profiler, 2 ms), as CPU-seconds for 20 million rows of `sales`
or 12 million of `lineitem`. Differences under a third mean nothing.

| Change | Before | After |
|---|---|---|
| The loader's JVM inlines less, as the workers' do (`sales`) | 7.1 s of compiling | 3.5 |
| A filter in front of the HyperLogLog sketches, which repeats their hash and keeps their registers (`sales`) | 1.4 | 1.1, with the sample |
| Strings stay codes from a Parquet dictionary to the staged batch, and ASCII text is checked in bulk (`lineitem`) | 2.3 in the Parquet reader | 0.6 |
| A histogram in place of a sort, ranges of values for wide columns, and no split of a bin that cannot pay (one worker, `lineitem`) | 2.0 | 0.7 |
| Four symbols of tANS and four ranks in a step (one worker, `sales`) | 1.3 in writing pages | 0.5 |
| Columns are decoded into one array (one worker, `sales`) | 0.8 | 0.4 |
| One analysis of a string chunk for its domain and its encoder, and codes in the range partitioner (one worker, `lineitem`) | 1.7 in dictionaries | 0.4 |
| One replica encodes, and the other copies (one worker, `sales`) | 1.6 in model selection | 0.7 |

Stored sizes of undivided loads changed by less than 0.01%: 158.43 MB for `sales`, 258.46 for `lineitem` and 274.66 for `keys`, before and after. The decoders are the same.

## What failed

- **Masking NULL rows without a branch** made the range of a nullable column the hottest method, at 6%. A branch that tests the value first and the flag last takes 1.7%.
- **Gathering strings by code** for each bucket missed the cache for every row: 12% of the loader on `keys`. Distinct strings are scattered again, at 4%.
- **One byte for each value,** as the estimate of a column's size, kept `keys` from being encoded once. The estimate now counts the strings.

## Encoding once

| Option | Why not |
|---|---|
| The coordinator seals one replica, and then orders the copies | A barrier for all workers, and a new state in each failover path. |
| Replicas exchange row groups, and write one file | Partners work through different lists of buckets, so they would wait for each other or hold whole sections in memory. |
| **Each worker encodes its share, offers it, and copies the rest** | Chosen. The request and its reply mean what they did, for any number of replicas, and the fallback is the old path. It costs a second file. |

These were compared by reasoning. The replicas' checksums no longer confirm each other for such a load, since one is a copy.

## Space

If a part is the fraction `f` of the input, `s` is stored already, and staged rows are `r` times their stored size, the peak is `s + r × f`. With `r = 3` and a peak of 1.25,
four shrinking parts suffice. Equal parts would need eight, which compaction would merge. Data that compresses far better than its bit-packed form exceeds the quarter.

## 240 loaders and 1,920 buckets

This is computed, and was run only with 512 buckets on two workers. There the profile had the same shape, and sections of 40,000 rows were 2.4% larger, as before.

- A writer's 64 MB give batches of 280 rows or 4.6 KB, and a message of 74 KB for each worker. Four threads need about 1.2 GB of heap.
- If each loader commits parts of `N` rows, a worker stages up to `33 × N` bytes, in 3,840 buckets that may each spill to a file.
  With 200 million rows, that is 6.6 GB beside the 28 GB result: just under a quarter. It gives 2,160 loads with sections of 0.8 MB.
- Such loads are too small to be encoded once. A cold scan pays a seek for each load and column, about 17 s a column on rotating disks.
  One pass of compaction, which starts 10 s after the last load, leaves about 110 loads. **Wait for that pass before timing queries.** It runs at a quarter of the disks' rate.
- Better, and not built: many machines write one load. `LoadWriter` and `WriteSummary.merge` allow that, and 16 such loads would need no merge and be encoded once.
  But a loader that fails would fail the whole load, until a seal can drop one writer's batches.

## What remains

- The CSV parser is unchanged, and takes about half of the loader's time. The JVM's default inlining did not make it faster (13.4 CPU-seconds against 12.1).
- The loader's JVM takes about 5 CPU-seconds to start and to compile, whatever it loads.
- The collector takes 10 to 20% of a worker. It copies staged batches, and the Java Zstandard compressor allocates its tables for each page.
- That compressor takes a fifth of an encoder on text. The native one was not tried: a worker that cannot load it would encode other bytes than its partner.
- A row group's model costs the same for few rows, so model selection is a third of a worker's time with sections of 40,000 rows.
- Compaction, `COPY` and `INSERT ... SELECT` are not divided into parts, and compaction encodes on every replica.
