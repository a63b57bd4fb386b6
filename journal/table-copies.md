# Copies of small tables on every worker

## Problem

On `siltmark-240`, the build sides of q01 and q06 that join two tables of under 3,000 rows were complete only after
0.22 to 0.24 s. Each of a query's three to six broadcasts opens a scan on every worker, and then crosses a tree up and
down. So no probe starts before the slowest worker has started, and a snowflake pays that twice.

## Options

| Option | Why not, or why |
|---|---|
| The coordinator puts the rows into the plan | Table data would bypass the links' throttles and `memory_bytes`. |
| Workers keep what a broadcast has delivered | All must agree to skip the exchange, which takes the messages that it should save. It also reuses an intermediate result. |
| Each worker reads all buckets, through its buffer cache | A miss costs N² calls. It remains as the fallback after an error. |
| A copy for each set of columns | Smaller misses, but each ad hoc query with new columns has one. |
| **A copy of the whole table, requested from a parent in a tree** | Each worker decides alone, and a miss costs 2N calls. |

The choice follows the plan search, and only marks broadcasts. The search still prices their messages, and so can
repartition a table that has a copy. The limits of 10 workers and 2 MB are estimates.

## Result

The machine was loaded by other work. The two settings alternated on one cluster. Cells are median seconds, and
CPU-seconds of all worker processes.

| Cluster | Variant | q01 | q06 | q08 | q10 |
|---|---|---|---|---|---|
| 240 workers, scale factor 30, three runs | Broadcasts | 0.91, 22.4 | 1.14, 26.8 | 0.91, 21.3 | 0.61, 12.1 |
| | Copies | 0.95, 24.6 | 1.09, 25.7 | 0.88, 21.5 | 0.46, 9.4 |
| 30 workers on 4 cores, scale factor 3, six runs | Broadcasts | 0.64, 2.29 | | 0.43, 1.51 | 0.41, 1.28 |
| | Copies, with the defect below | 0.61, 2.24 | | 0.42, 1.42 | 0.42, 1.43 |

q06's small build side is now complete after 0.08 s. Wrong guess: that every query would gain the difference. Only q10
gains more than the noise. The time of a miss was not measured by itself.

## What failed

The first version made q10 slower, 1.03 s against 0.69. The scan of a copy reported rows but no pages, so the
coordinator took them for 2% of the table, and replaced a good plan, often twice.
