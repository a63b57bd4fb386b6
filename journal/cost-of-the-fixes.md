# What the fixes since 259d100 cost

`trivet benchmark queries --profile unthrottled-8 --scale-factor 10 --runs 3 --warmups 2`, keyed layout, on an otherwise
idle machine with 32 AMD EPYC cores. The two commits alternated, each on a new cluster, and every answer was verified.

| Seconds, in three runs | 259d100 | e1381d65 |
|---|---|---|
| The 12 queries, geometric mean | 0.295, 0.273, 0.277 | 0.278, 0.277, 0.275 |
| Load of 144M rows from Parquet | 21.0, 17.8, 17.7 | 18.4, 17.8, 17.6 |

The same with `--profile siltmark-240 --scale-factor 30 --runs 1 --warmups 1`, on a cluster that each commit loaded once:

| Seconds | 259d100 | ec874277 |
|---|---|---|
| The 12 queries, geometric mean | 3.06, 2.92, 2.93 | 3.11, 2.93, 2.95 |
| Load of 432M rows, one run | 114 | 83 |

No cost shows. These runs do not cover spills on large workers, `COPY`, small commits, merges or large results.
Each bug's file says what it should cost.
