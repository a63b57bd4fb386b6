# What the fixes cost

## The fixes since 259d100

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

## The fixes since ded4da57

The first command above, with `TRIVET_AOT_CACHE=off`, on a machine with 32 AMD EPYC cores that ran nothing else. The commits alternated, each on a
new cluster, and every answer was verified. Then `psql` sent 300 statements of each kind in turn. Other tenants of the host took much of the CPU during
the first run of ded4da57, and a little during the first one of the fixes.

| In three runs | ded4da57 | With the fixes |
|---|---|---|
| The 12 queries, geometric mean, s | 0.557, 0.251, 0.238 | 0.257, 0.242, 0.238 |
| Load of 144M rows from Parquet, s | 49.4, 19.9, 19.2 | 23.1, 20.8, 19.5 |
| `INSERT` of one row, ms | 23.9, 18.8, 19.6 | 19.7, 21.3, 20.8 |
| `CREATE VIEW`, ms | 10.0, 8.3, 8.6 | 9.5, 12.8, 10.8 |
| A small `SELECT`, ms | 5.6, 4.2, 4.9 | 4.0, 4.3, 3.5 |

No cost shows for queries, and at most 5% for the load. A small commit takes 1 to 2 ms longer, and DDL 2 to 4 ms, which includes the syncs of
[bug 2305](bugs/bug-2305-audit-rows-after-a-crash.md). That build is f9df1793. The same at 6c3cedd2:

| In three runs | ded4da57 | 6c3cedd2 |
|---|---|---|
| The 12 queries, geometric mean, s | 0.259, 0.243, 0.245 | 0.259, 0.250, 0.237 |
| Load of 144M rows from Parquet, s | 22.2, 20.5, 20.6 | 20.3, 20.2, 20.5 |
| `INSERT` of one row, ms | 20.5, 20.9, 20.5 | 25.9, 23.3, 20.2 |
| `CREATE VIEW`, ms | 7.7, 8.8, 7.1 | 12.4, 11.4, 9.0 |
| A small `SELECT`, ms | 3.9, 4.6, 3.9 | 4.2, 4.9, 3.7 |

No cost shows for the queries or the load. The median small commit takes 3 ms longer, and DDL 4 ms.
These runs do not cover the result cache, backups or `REPEATABLE` samples. Each bug's file has its own cost.

The same at 81b51815, whose commits also wait for a reading of another clock, and whose DDL is applied once on trial. The `SELECT` is another one than above.

| In three runs | ded4da57 | 81b51815 |
|---|---|---|
| The 12 queries, geometric mean, s | 0.272, 0.233, 0.260 | 0.253, 0.245, 0.239 |
| Load of 144M rows from Parquet, s | 24.7, 18.7, 19.5 | 19.5, 19.6, 19.8 |
| `INSERT` of one row, ms | 22.6, 20.8, 23.1 | 22.2, 23.6, 24.0 |
| `CREATE VIEW`, ms | 8.8, 8.0, 7.8 | 10.2, 11.9, 12.9 |
| A `SELECT` of that table, ms | 16.1, 15.3, 16.2 | 14.6, 16.2, 15.9 |

No cost shows for the queries or the load. The median small commit takes 1 ms longer, and DDL 4 ms. That profile has one coordinator, and large batches were not timed.

With `--profile siltmark-240 --scale-factor 30 --seed 77 --runs 1 --warmups 1`, alternately, on a cluster that each commit loaded once:

| Seconds | ded4da57 | 50552461 |
|---|---|---|
| The 12 queries, geometric mean | 2.35, 2.32, 2.26 | 2.32, 2.28, 2.28 |
| Load of 432M rows, one run | 91.8 | 87.3 |

## All fixes, with three coordinators

The first command, with `coordinator_count = 3`, alternately. Other tenants of the host took much of the CPU during the first run of each commit.

| In three runs | ded4da57 | 6c44e315 |
|---|---|---|
| The 12 queries, geometric mean, s | 0.318, 0.239, 0.276 | 0.294, 0.247, 0.243 |
| Load of 144M rows from Parquet, s | 45.6, 18.1, 18.6 | 24.6, 21.0, 18.9 |
| `INSERT` of one row, ms | 31.6, 27.7, 35.3 | 52.3, 30.7, 29.8 |
| `CREATE VIEW`, ms | 14.6, 12.1, 14.6 | 28.7, 15.1, 15.8 |
| A `SELECT` of that table, ms | 24.7, 15.1, 17.4 | 21.4, 14.7, 14.7 |
| A result of a million rows, ms | 1,014, 446, 503 | 669, 440, 514 |

No cost shows for the queries, small commits or large results. In the two quiet runs, the load took 2% and 16% longer, and DDL 1 and 3 ms.
The earlier runs show no cost for the load, so these do not establish one. Spills, `AS OF` and the result cache were not timed.
