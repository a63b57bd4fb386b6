# Measuring the new data path

**Problem.** The docs mixed builds in one table, compared a warm Trivet with a Trino that had warmed up only on scale factor 1, and had
one invocation beside DuckDB. [The current figures](../docs/performance/queries.md) replace them.

## Method

Each comparison had a machine of its own and a seed that no tuning had used (61, 62 and 63). The two sides alternated, and each run restarted its cluster.

- Trino ran a whole pass on the same data before each timed pass. Its geometric mean was 7.2 s, against 10.4 s in the old figure on another machine.
- `benchmark queries` repeats each query under `EXPLAIN ANALYZE`, which doubles a pass. For the comparisons with `4b242d6e`, a one-line change to both
  builds' benchmark client skipped that where no byte count was needed. The servers were unchanged.
- The disk could not hold the Parquet files of scale factor 125 beside two clusters, so the second load read them from tmpfs. That may favor its load time.

## Observations

- The first run beside DuckDB was slower than the second by 23% for Trivet and by 9% for DuckDB, and h04 took 1.25 s against 0.39 and 0.43 s. The cause is unknown. It is reported, not dropped.
- The random layout's q02, q05 and q08 sent different bytes in the second run (q05: 836 MB against 1,274), so their plans depend on the measured rates.
- On `real-node-2`, time fell by 13% and CPU time by 35%. The queries read 51 GB where an earlier build read 55 GB, and the disks need 82% of the total time for that,
  so a further gain needs fewer bytes. q10 is 7% and 0.11 s slower than in the release.
- On `siltmark-240` the keyed speedup is 2.02 with the cache on, which is within the noise of the target. The ratio of `2cd86d88` was 1.85, on another seed and machine.
  With the cache off it is 1.38, against 1.30 then. The release's q09 took 2.8 to 6.1 s with the cache on, and its random q02 13 to 24 s.

## Not measured

TPC-H and TPC-DS, the single operators, the forced strategies and the three failures of the design, the random layout on `real-node-2` and without the cache on `siltmark-240`, and any workload
but the 12 joins beside the release. There was no machine time left for them.
