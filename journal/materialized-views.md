# Materialized views

**Problem.** A summary of `sales` had to be rebuilt with `CREATE TABLE AS`, which reads all 30 TB for
one new load, and no query used it unless it named it.

## Storage

| Option | Result |
|---|---|
| A third kind of relation | Loads, repair, compaction and resizing would each need the case. Not built. |
| A view over a hidden table | Two objects to rename, grant and list. Not built. |
| A `Table` with a query | Chosen. The dependency code sees the query as a `View` with the table's id. |

The partial results of an aggregate cannot be columns of the view, because `HAVING`, `LIMIT` and windows drop
or change its rows. They are an internal table, which each refresh replaces. `MergeablePlan` derives them, as it
does for the result cache. A view without an aggregate would store its rows twice that way, so it is its own state, and a refresh appends.

## Concurrent refreshes

A refresh as `TRUNCATE` and `INSERT` lets the last commit win, which can bring back older rows after a newer
refresh was acknowledged. So the entry compares snapshots, and drops the refresh with the older one. The first
version detected concurrency by the table's `rowsVersion`, and a transaction then conflicted with its own rename or
first refresh. Each refresh now names the one that it follows.

"Load, refresh, commit" reads rows that have no version yet. Without a watermark for them, every such refresh would
be full. The entry assigns it, unless a concurrent or later change has given the table other rows.

## Measurements

Scale factor 7.8, two workers of 6 GB on three cores of a busy host, buffer cache on. Each of three rounds appends
71,328 sales, and then times both methods. Their rows were equal each time.

| Statement | Method | Seconds | With `trivet.result_cache = off` |
|---|---|---|---|
| Refresh of sales by day and store, 51,324 rows | `merge` | 0.72, 0.46, 0.40 | 1.32, 1.11, 0.73 |
| Refresh of a join of four tables by segment and category, 600 rows | `merge` | 0.39, 0.23, 0.24 | 2.02, 0.86, 0.80 |
| Refresh of large sales with their baskets, 170,000 rows | `append` | 0.10, 0.09, 0.08 | 1.16, 0.54, 0.54 |
| Revenue by region, covered by the first view | | 0.21, 0.05, 0.06 | 0.37, 0.22, 0.20 |

The full refreshes were rolled back, so their times lack the commit. A merge still rewrites the whole state and
view, which bounds its gain for a view of many rows. Rewriting only the changed groups is not built.

## Covered queries

Matching whole plans by fingerprint would serve only the view's own text, which the result cache does already.
`StateRollup` compares both aggregates as filters of cross products, and adds the query's other tables to the state.
It reads the state and not the view's rows, so that an average can be regrouped and a stale view still serves.

**The lead that a state row over 4 MiB has no fallback is refuted.** Its load fails inside `ViewRefresh.refreshFromStates`, after which the view's own plan
runs. `LargeViewStateTest` has such a row: the refresh is `full`, and merges again once the row fits.
