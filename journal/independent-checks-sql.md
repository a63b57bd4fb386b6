# Independent checks of keys, rewrite rules, letter case and printing

A model that wrote none of these changes tried them, so this record is model-labelled. It used real processes: three coordinators and three
workers with 256 MB each, with the result cache on. The builds were 012db03b and main with the fix below. PostgreSQL 17 with its built-in `C.UTF-8` was the reference.

It found one wrong answer, [bug 4450](bugs/bug-4450-collation-passed-through-numbers.md), and no duplicate key, violating row or lost write.

## Enforced keys and ON CONFLICT

| Tried | Result |
|---|---|
| 21 pairs of keys, most of them equal but spelled or stored differently, such as `-0`, NaN, `1.000`, padded `char` and `30 days`. Each had three placements, and went through inserts and upserts. | All 945 statements had PostgreSQL's outcome. |
| About 450 written statements: type changes, dropped and swapped columns, `NOT VALID`, `NULLS NOT DISTINCT` beside disjoint ranges, deferred keys, `UNDROP`, `AS OF` before validation, and views after `DROP CONSTRAINT` | No violating row. The differences are listed below. |
| 143 seeded interleavings of three sessions on three coordinators, with writes, constraint changes, rewrites, renames and both isolation levels | The client found every validated constraint satisfied after each commit. |
| Seven writers of the same keys for 330 s in three runs, by `INSERT`, `COPY`, `MERGE`, upserts, updates and repeated labels. They had seven kills of workers, two kills of a coordinator, and one pause of a coordinator. | No duplicate, and every acknowledged new row of `INSERT` and `COPY` was present. All 407 loads of different keys succeeded. |
| Six sessions that each update, merge and upsert their own keys, also in transactions | No error, and exact counters |
| 123 races of `ADD CONSTRAINT` with a violating write | Exactly one of the two succeeded each time. |
| Four concurrent runs of `trivet load` beside `add-workers`, then `--replace`, `retire-worker`, and writes of 500,000 rows or more with 4 MB of query memory | The repeated label was skipped, and each violation was rejected. |
| An upgrade from e135abfc with violated keys, also of a dropped table; restores of single tables from old and new backups; a restart | Old keys stayed unenforced and changed no answer. Validated keys stayed enforced. |

These differ from PostgreSQL, and store nothing wrong:

- `ROLLBACK TO SAVEPOINT` after a violation gives 0A000, because the rejected statement counts as a write. So a program cannot catch 23505 and continue its transaction.
- `INSERT INTO t AS excluded ... ON CONFLICT DO UPDATE` gives 42712 even if nothing names `excluded`.
- A statement with two faults may report the other one, such as 23502 for 23505 in `ADD PRIMARY KEY`.

## Rewrite rules and shared subplans

| Tried | Result |
|---|---|
| 440 generated queries of nested, correlated and materialized common table expressions with `NUMERIC` columns. Each ran with the defaults, and with two rules off and replanning forced. 99 were also refreshed as materialized views. | PostgreSQL's values, and no `XX000`. Trailing zeros were not compared. |
| 147 queries that compare two uses of a non-repeatable subplan over 400,000 rows, with forced replanning and little memory | The uses always agreed. |
| About 2,100 calendar filters in eight time zones, with NULL columns, uncommitted writes, rewrites and `AS OF`; one prepared statement beside appends | PostgreSQL's answers. The rule fired in about a third of the explained ones. |
| 738 queries and 299 refreshes of 11 queries for the four new rules, between updates, upserts, dates outside the domain, and a key that was dropped and added again | PostgreSQL's answers |

## Letter case and printing

About 900 queries of case conversion, `ILIKE`, `SIMILAR TO` and regular expressions ran on 1,500 strings, with and without `COLLATE`. Apart from bug 4450,
the rows differed only for a collation inside a subquery, which the manual excludes. After the upgrade, materialized views kept their ASCII rows until their
next refresh, which was right even without a change of the table.

`COPY TO` gave PostgreSQL's bytes for 17 column types in binary, and for 337 combinations of query, format, delimiter, NULL text, quote and header. So did result rows in text.

## Changed tests

The diffs of 803b6ae5, 8a32c7bc, 87720b88, d66a908f, 12639185, 2f90146a, 860079b3, 03faa45f and 099385dc to existing Java tests remove no test, and
each changed assertion is as strict as before. Three SQL files each have one new expected row, for Unicode. Three changes are to a set-up:

| Test | Change | Verdict |
|---|---|---|
| `KeyMetadataTest`, `ConcurrentDefinitionTest` | A key is `NOT ENFORCED`. | That is the key that they had before. |
| `AdmissionTableTest.anAgedLargeQueryBlocksSmallOnesUntilItRuns` | Its 100 s pass in steps of 1 s. | The assertions are unchanged. The query now ages by being passed, which one step cannot show. |

## Not tried

- Network partitions, power loss, full disks, and a kill that is timed to hit a commit's ticket.
- A restore of a whole cluster, withdrawn loads, and Parquet files with keys.
- Plans for many workers, and tables of over a million rows. Whether the queries with little memory spilled was not checked.
- `FORCE_QUOTE` and `ESCAPE` in `COPY TO`, which give 0A000, and result rows in binary.
