# The differential tester

## Problem

One executor runs every plan shape, and the planner rewrites freely. Written test cases cover the
combinations that their author thought of. A wrong answer from the others needs generated queries,
a reference, and a way to reduce a ten-table query to something readable.

## Decisions

- **Generated queries cannot fail.** Two engines may evaluate a predicate on different rows, so
  "an error here and rows there" would prove nothing. Divisors go through `nullif`, and integers stay
  small. Errors are compared separately, on single rows, by `ScalarDifferentialTest`.
- **No tolerance for inexact aggregates.** `avg` and `stddev` are scaled, shifted by 1/pi and floored
  to integers, so that they can also be join and grouping keys of an outer query.
- **The query is a tree of text** in which each node lists its simpler replacements. The shrinker
  knows no SQL: the reference refuses the candidates that are not valid.
- **The planner is told that disks and links are slow.** The cost model's fixed latencies dominate
  on small tables, where byte-saving plans would otherwise have no reason to be chosen.

## What it found

| Finding | Outcome |
|---|---|
| `numeric - real` gave `real`, where PostgreSQL gives `double precision` | Fixed |
| `regexp_replace` split a four-byte character after an empty match | Fixed |
| Three small differences: two SQLSTATEs, and negative days in `to_char` | Fixed |
| A timeout: an inner join's condition did not turn the outer joins below it into inner joins, which fixed a bad join order | Fixed in the rewriter |
| Six timeouts with batches of 1 or 2 rows and a small memory grant: when other operators held the grant, the sorter wrote a file for every batch | Runs now have at least 64 rows. All six give the reference's answer; replayed, they took 0.4 to 10 s. |
| Four different answers in 9,977 queries against DuckDB, all in correlated subqueries | PostgreSQL agreed with Trivet on each of the shrunk files |

## The last run

Against PostgreSQL 15, on a host that other work kept at a load average of 60 to 350:

| First seed | Workers x lanes | Assumed bytes/s | Compared | Returned rows | Wrong answers | Timeouts |
|---|---|---|---|---|---|---|
| 1000000 | 3 x 2 | 1,000 | 17,787 | 13,550 | 0 | 1 |
| 2000000 | 5 x 1 | 1,000 | 17,775 | 13,699 | 0 | 0 |
| 3000000 | 2 x 4 | 10^9 | 13,806 | 10,464 | 0 | 4 |
| 3014000 | 2 x 4 | 10^9 | 1,176 | 916 | 0 | 0 |
| Total | | | 50,544 | 38,629 | 0 | 5 |

The first three rows ran at commit 7e94f80, before the sorter's fix, and the last after it. The third
was stopped early; its figures are from its last progress line, after which the sixth timeout came.
About 1% of the queries were
skipped, mostly because PostgreSQL was too slow or refused a FULL JOIN without an equality.

Two later runs against PostgreSQL each used one build, spread over several machines:

| Seeds | Compared | Returned rows | Wrong | Other failures |
|---|---|---|---|---|
| 9,000 to 62,999 | 53,355 | 41,117 | 0 | 1 internal error |
| 9,000 to 63,599, after its fix | 53,931 | 41,570 | 0 | 0 |

The error (seed 34116) came from evaluating a wide decimal expression for every entry of a
dictionary, including the unused empty one that stands in for NULL. The second run repeats the
first one's seeds, so it confirms the fix and is not a new sample.

## Wrong guesses

- DuckDB was expected to be an exact reference. Besides the subqueries above, it rounds 8.25 to 8.3
  in a UNION with a 38-digit sum of scale 1, so its templates cast sums to a narrower type.
- The first generator returned rows for 46% of its queries, and tuning the predicates raised that
  only to about 52%. Drawing a second query whenever the reference's answer is empty gives 76%.
- The first generator assumed that a subquery's column has five distinct values. One that was
  constant made a self-join of 1,063 equal keys, four times over, which timed out. PostgreSQL
  answered it within a second, so a better join order existed, but Trivet's estimates cannot see
  that a computed column is constant. The generator now assumes the worst and redraws a query whose
  joins may exceed a million rows, so it does not test such plans.

## Reused answers

A tester (a model) who wrote none of the result cache compared its answers, as text, with those of
`trivet.result_cache = off`, on a packaged cluster of three workers. The generator is not in the repository.
Each schema had three small tables, about 35 queries and 8 materialized views, and up to 8 rounds of
appends (ascending, equal, late and NULL keys), deletes, updates, `TRUNCATE`, `ALTER` and rollbacks.

| Build | Schemas | Query comparisons | Refresh comparisons | Wrong |
|---|---|---|---|---|
| Before the fix of bug 1380 | 32 | 9,294 | 869 | 4, all bug 1380 |
| After it; 2 of the schemas are repeated | 14 | 3,928 | 339 | 0 |

In 58 of these comparisons both sides rejected the generated query. Of about 1,400 further, hand-written comparisons, two
differed, again by [bug 1380](bugs/bug-1380-groups-from-an-empty-view.md). They covered keys of unequal types, overflow,
literals and parameters that differ in scale, time zones, roles and revoked grants, temporary tables, `UNDROP`,
refreshes that read uncommitted rows, and repeatable-read snapshots beside two concurrent loaders. Partway through the
first row, the history had 1,738 hits, 2,346 incremental answers, 697 from views and 4,680 misses.
`ReuseDifferentialTest` passed with seeds 1380 and 1381. Dropping the schemas found
[bug 1381](bugs/bug-1381-drop-schema-with-a-materialized-view.md).

Not covered on the packaged cluster: PostgreSQL as the reference, `FOR SYSTEM_TIME AS OF`, text distribution keys,
resizing, and more than 1,024 loads. Compaction was enabled, but not forced.

## Forced plan shapes

The generator never forced `compact_tables` or `replica_reads`; now it does. Forcing does not show that a shape applies,
so a temporary patch of `ca5957ad` explained 1,967 joins from seed 194,000,000, which all equaled PostgreSQL 15. A plan
counts if `EXPLAIN ANALYZE` names the shape, or, where it has no name, if disabling it changes the stages.

| Optimization | Plans / forced | Optimization | Plans / forced | Optimization | Plans / forced |
|---|---|---|---|---|---|
| `replanning` | 508 / 762 | `array_tables` | 232 / 645 | `table_copies` | 48 / 188 |
| `radix_partitions` | 507 / 645 | `range_filters` | 189 / 796 | `deferred_joins` | 11 / 362 |
| `checkpoints` | 474 / 579 | `eager_aggregation` | 149 / 362 | `payload_dictionaries` | 7 / 645 |
| `replication` | 412 / 588 | `partition_reuse` | 140 / 396 | `lookup_chains` | 4 / 645 |
| `compact_tables` | 375 / 550 | `remote_lookups` | 134 / 388 | `cte_inlining` | 3 / 362 |
| `semi_join_reduction` | 366 / 762 | `early_projections` | 121 / 396 | `late_lookups` | 1 / 400 |
| `join_indexes` | 246 / 758 | `partition_splitting` | 97 / 400 | `replica_reads` | 0 / 550 |

Temporary scripts therefore compared queries with DuckDB on tables of 1.4 to 3 million rows, with deleted rows and altered
columns, on 5 and then 9 workers of 48 MB with unequal disks. No answer differed, and no query failed.

| Queries at `ca5957ad` | Compared | Also |
|---|---|---|
| Limited sorts over joins, self-joins, aggregates and windows | 1,402 | 136 cancellations, 4 added workers, 2 killed workers |
| Written for the five rarest shapes other than `replica_reads` | 661 | 126 plans with `cte_inlining`, 114 `deferred_joins`, 87 `lookup_chains`, 17 `late_lookups`, and none with `payload_dictionaries` |
| 12 fixed queries from 8 clients, to fill the pool | 1,173 | |

Temporary counters confirmed that these reached the pruning of pending lookup rows, shared reads and their fallback, replica
reads, small tables in the headroom, short direct windows, and, only a few times, the stepwise drain of a radix buffer.

DuckDB's answer to seed 77160465 is wrong: PostgreSQL 15 gives Trivet's.
