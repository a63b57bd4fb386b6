# Enforced keys and checks

**Problem.** Keys were only recorded. Four sessions that each ran five `MERGE` statements of the same 20 keys left 80 rows and a sum
of 400 on e135abfc, after 8 acknowledged statements that add 20 each. Now they leave 20 rows, and 20 for each acknowledged statement.

## Where a key is checked

Only the chosen option was built. The others were compared by reasoning.

| Option | Verdict |
|---|---|
| An index on the workers | A second structure to replicate, repair, compact, split and restore, with a random write for each row. |
| In the seal, which sorts each bucket anyway | It sees one load, and only keys that contain the distribution key. The rows are sorted by date first. |
| Checks in the writers, as for `NOT NULL` | Enough for `CHECK` on new rows, but `ADD CONSTRAINT` needs a query anyway, and a loader could skip it. |
| **Queries over the staged loads** | Chosen. Equality, NULLs, spills, failures, splits and deleted rows are the executor's. |

All rows enter a transaction through `Transaction.stageLoad`, and all definitions through `stageChanges`. `TableValidation` keeps, for
each constraint, the set of loads that are known to satisfy it together. It runs up to three queries for a key: the new own loads grouped by
the key, those joined with all others, and the earlier own loads joined with newly committed ones. A transaction that adds a constraint owns
all loads, so `ADD CONSTRAINT` and a rewrite need no code of their own. Deletions need none either, because they cannot violate a constraint.

The validated state is the one that the commit would produce. So a load whose label has been committed meanwhile is absent from it, and a retry is no violation.

Validation runs after each statement, and again when the next one takes its snapshot. The second costs a query only if another
transaction has loaded the table. It guarantees that no statement sees two rows of one key, on which the planner relies.

## Concurrent commits

The entry has the precondition `NoAddedRows`. It holds if the table's rows version is unchanged, which covers compaction, or if every
load is a known one, which covers deletions. After a rejection, only the unknown loads are validated. A merged load counts as unknown.

| Against starvation | Verdict |
|---|---|
| Only retry | A load whose validation outlasts the gap between two small commits never commits. |
| Publish sealed loads as prepared, for later commits to validate against | No commit waits for a validation. But other coordinators would read loads that an abort deletes, and a conflict must still wait for an outcome. |
| **A ticket after the first rejection** | Chosen. It is a hidden running load, so the leader removes that of a dead coordinator, and it expires. Safety does not depend on it. |

Parallel loads do their own validation first, and only the comparison with each other in the queue. Bounds from the catalog (`KeyRanges`)
skip the joins for ascending keys and for disjoint ranges.

## One-row inserts in a block

Consecutive `INSERT ... VALUES` share one load, which cannot be queried until it is sealed. Sealing after each would cost a load for each row
of psycopg2's `executemany`, and never sealing would report every duplicate at `COMMIT`. So a transaction seals at the end of its first 16
requests, which covers interactive use and ORMs, and then shares loads again.

## Measurements

Three workers and a coordinator on 3 cores of a busy shared host, at 803b6ae5. Each load has 10 million rows of a `bigint` key and four narrow
columns, which is the worst case for the ratio. To time the validation alone, the key is `INITIALLY DEFERRED`, so that it runs in the `COMMIT` of an
`INSERT ... SELECT`. Two runs each, and three for the last row.

| Keys | Stored rows | The load, seconds | The commit with its validation, seconds | Ratio |
|---|---|---|---|---|
| Ascending | 0 to 20 million | 2.3 to 3.1 | 0.16 to 0.21 | 5% to 9% |
| Ascending, between the stored ones | 20 million | 2.9 | 0.40 | 14% |
| Random | 0 | 3.4 to 3.5 | 0.19 to 0.20 | 6% |
| Random | 10 to 20 million | 3.1 to 3.5 | 0.34 to 0.63 | 10% to 19% |
| Random | 90 to 110 million | 2.8 to 7.6 | 0.52 to 0.73 | 8% to 21% |

Random keys need a scan of the stored key column, so their ratio grows with the table, and passes 30% at some size that was not reached here.

End to end, at 012db03b: two `trivet load` commands of such Parquet files into a new table, with and without enforcement in turn. The CPU time is that
of the loader and all nodes. An earlier series of wall times on the same host varied by a factor of 1.8 between equal runs, and gave ratios of 0.87 to 1.31.

| Keys | `NOT ENFORCED`, seconds (CPU seconds) | Enforced | Ratio of the medians |
|---|---|---|---|
| Ascending | 8.8 (19.6), 7.6 (17.2), 8.7 (19.1) | 8.2 (17.8), 8.4 (18.9), 9.2 (20.1) | 0.97 (0.99), within the noise |
| Random | 9.7 (23.2), 8.9 (20.9), 10.1 (23.0) | 10.6 (25.0), 10.1 (23.8), 10.4 (24.4) | 1.07 (1.06) |

| One-row `INSERT` statements a second, random keys, autocommit, two runs | `NOT ENFORCED` | Enforced |
|---|---|---|
| 1 session | 34, 39 | 24, 28 |
| 8 sessions | 90, 112 | 41, 47 |

With ascending keys, such a statement took 28 ms with and without the key.

## The planner

`Table.listGuaranteedKeys` omits unenforced and initially deferred keys, and all keys of internal tables, whose ids are negative. Those
are the tables of `AS OF`, and those of the validation itself, which would otherwise be optimized into finding nothing.

The rule `enforced_keys` follows normalization, so the result cache and materialized views identify a query without relying on a key.

`GROUP BY` a primary key adds the other columns that the block reads as keys, so the plan is the one that users got by listing them. The
reverse, replacing dependent keys with `any_value`, was not built: late lookups and eager aggregation look for those columns among the keys.

## ON CONFLICT

`DO UPDATE` binds to the actions of a `MERGE`, and `DO NOTHING` to an anti join and a rank under an ordinary `INSERT`. With several keys, PostgreSQL's
row-by-row result is a greedy independent set, which no fixed plan computes. Two passes of windows decide every row that is first in all its keys or
repeats such a row; any other raises 0A000, since dropping it could lose a row. A duplicate that validation finds after the clause has resolved all
visible ones is concurrent, so it gives 40001 and not 23505.

## Next: fast upserts and object versions

- **`ON CONFLICT` at 20,000 rows a second** cannot afford today's loads and queries for each statement. Let the open load collect a batch's rows with
  their conflict clause, fold repeated keys on the coordinator in their order, and run one `MERGE` when the load is finished. Its join is the one
  that validation runs, so it should record its loads as validated against its snapshot. So should an `UPDATE` that assigns no key column.
- **Concurrent autocommit changes of one row** can take a `CommitQueue` ticket after their first 40001 or 23505, and run the statement again while they hold it.
- **A key lookup** reads one bucket of each load, and all of its key column if the table is sorted by a date. For 100 million rows, that needs
  either the key as the default sort order, or a filter of the keys in each row group.
- **Object versions.** `NoAddedRows` is "the version of this table's inserted rows is unchanged". With a version for each table that only inserts
  advance, it loses its list of loads. The repair step stays: a failed read of that version is validated again, and does not abort.
