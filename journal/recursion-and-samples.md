# Recursive queries and samples

Analysts missed `WITH RECURSIVE` and `TABLESAMPLE`. The times are single warm runs on three unthrottled local workers, on a machine that other
clusters loaded, with a table of 20 million rows. They show orders of magnitude only.

## WITH RECURSIVE

This is a port of the unreleased a3b67e70.

| Option | Verdict |
|---|---|
| A loop operator over fragments | Scales to large working sets, but plans, checkpoints, replanning and restarts all assume that a fragment runs once. Not built. |
| A temporary table for each iteration | Each iteration would sync files, and read-only transactions could not run it. Not built. |
| One query for each iteration, with the previous rows as constants (chosen) | No change to the optimizer or the workers. Each iteration is planned for its true row count, and restarts by itself. The rows must fit a plan. |

| Query | Time |
|---|---|
| 3,650 iterations without a table | 2.0 s |
| 100 iterations that each look up a row of the table | 1.5 s |
| A subtree of 299,593 rows, joined to the table | 2.1 s |
| A subtree of over 2 million rows | 54000 after 1.9 s |

The statement's plan shows a recursive table only as a scan, and not the tables that the iterations read. So the result cache and incremental
refreshes would miss their changes, and both are bypassed. A materialized view whose source view became recursive no longer answers other queries.

a3b67e70 ran the iterations for `EXPLAIN`, which then took until the limit on an endless recursion. `RecursionPreview` unrolls one instead.

## TABLESAMPLE

| What decides a row | Verdict |
|---|---|
| `random()` | A restart from checkpoints would need the rules for non-repeatable plans, and `REPEATABLE` is impossible. Not built. |
| A hash of its values | Survives compaction, but reads every column, and selects all or none of equal rows. Not built. |
| That hash and its rank among equal rows | Exact and stable, but a window over the whole table costs more than the query without a sample. Used for `REPEATABLE` since [bug 2308](bugs/bug-2308-compaction-changes-a-repeatable-sample.md). |
| A hash of its address (chosen) | Deletions already depend on equal addresses on both replicas. It reads no stored column. |

`count(*), sum(k)` took 0.24 s without a sample, and the same with 1% by either method: the scan reads all pages.
`SYSTEM` could skip I/O only with blocks of a page or a section, which give a small table a useless sample.

**The cost.** Compaction changes addresses. The first version of the recovery test deleted a seventh of the rows, and its repeatable
sample changed within seconds, because a tenth triggers a rewrite. For the same reason samples bypass the result cache.

The catalog's sample rows have no addresses, so the estimator would find no match. `TableStatistics.withSampleAddresses` numbers them.

**Tests.** `recursion.sql` and `tablesample.sql`, whose outputs are PostgreSQL 15's, `RecursiveQueryTest` and `SampleAndRecursionRecoveryTest`.
