# Moving fewer columns and rows

Byte counts are exact. Times are single runs on a busy 32-core host, and the rest of the engine changed between the rows of each table too.

## Wide columns last

q11 returns 1,000 of 278 million joined rows, and carried four strings and a timestamp through every
exchange. No join order avoids that: the tables that supply them also filter.

| Option | Why not, or why |
|---|---|
| Find the threshold first, then run the join again above it | Reads `sales` twice. |
| Rejoin by all narrow columns, and repair multiplicities with window functions | Exact without any assumption, but the 47-bit timestamp must still be carried. By arithmetic that saves only a quarter of the bytes. |
| Rejoin by key alone, and fail on a duplicate | Chosen. Only the candidates' keys must be unique, a SINGLE join checks that, and the query restarts as written if they are not. |

`dense-40`, random layout, scale factor 30:

| | Seconds | Sent | Disk |
|---|---|---|---|
| As written | 60.3 | 25.5 GB | 24.4 GB |
| Late lookups | 16.7, 18.5 | 20.5 GB | 6.7 GB |
| And the LEFT join after the top-N filter | 19.7, 19.8 | 15.3 GB | 6.9 GB |

The last step sends less but was not faster. Both variants spill 1.6 to 1.8 GB, and wait for the one-disk
workers, which get as many repartitioned rows as the others. Weighting the hash lanes by disk rate when a
plan spills came later ([disk-weighted-partitions.md](disk-weighted-partitions.md)). Ties on the first sort key were a surprise: 81,000 rows reach the lookups.

## Aggregating early

Grouping by the join keys before a join is exact even when the other side has duplicate keys, because a
duplicate repeats a whole group. It is refused when an argument can raise an error on a row that the join
would drop. Siltmark's grouping columns mostly pack into a few bits, so the gain shows elsewhere.

TPC-DS at scale factor 1 on `unthrottled-8`:

| Query | Change | Sent before | Sent after | Query CPU before | After |
|---|---|---|---|---|---|
| q04 | Early aggregation, and its uses' filters pushed into a shared CTE (not measured apart) | 384 MB | 89 MB | 25.8 s | 13.9 s |
| q22 | ROLLUP groups by all keys before it repeats rows | 314 MB | 2.9 MB | 7.1 s | 1.4 s |
| q67 | The same | 154 MB | 98 MB | 4.5 s | 3.9 s |

## What each gains alone

`trivet benchmark shapes --variants no_late_lookups,no_eager_aggregation` on `dense-40`, keyed, scale factor
30, at `87b60e7`, on 4 machines with 8 vCPUs over a tunneled network. Median (worst) of three alternating runs.

q11 takes 5.95 s (6.17) with late lookups and 10.41 s (10.49) without. Both forms have the
[top-N threshold](top-threshold.md).

Eager aggregation gains nothing there: the search did not choose it for any of the nine queries tried, whose
grouping columns are cheaper to look up than to group by key. Its gains are the TPC-DS ones above.
