# What the fixes since 259d100 cost

`trivet benchmark queries --profile unthrottled-8 --scale-factor 10 --runs 3 --warmups 2`, keyed layout, on an otherwise
idle machine with 32 AMD EPYC cores. The two commits alternated, each on a new cluster, and every answer was verified.

| Seconds, in three runs | 259d100 | 99bab1f2 |
|---|---|---|
| The 12 queries, geometric mean | 0.326, 0.292, 0.285 | 0.324, 0.301, 0.271 |
| Load of 144M rows from Parquet | 24.4, 20.9, 19.8 | 20.4, 19.0, 18.1 |

The same with `--profile siltmark-240 --scale-factor 30 --runs 1 --warmups 1`, on a cluster that each commit loaded once:

| Seconds | 259d100 | ec874277 |
|---|---|---|
| The 12 queries, geometric mean | 3.06, 2.92, 2.93 | 3.11, 2.93, 2.95 |
| Load of 432M rows, one run | 114 | 83 |

No cost shows. These runs do not cover spills on large workers, `COPY`, small commits, merges or large results.
Each bug's file says what it should cost.
