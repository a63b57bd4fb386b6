# An independent check of loading, table definitions and the new SQL

A model that wrote none of these features tested the package of `8bc47780` as a user: three coordinators, three workers and default
settings. It found no lost data, wrong answer or privilege leak. The cases were written by hand and ran once, on tables of up to 1.5 million rows.

| Area | Cases | Result |
|---|---|---|
| Defaults, `ALTER TABLE`, keys, grants, `TIME`, `UUID`, recursion, samples | 403 statements beside PostgreSQL 15 | 23 differ. Three are mistakes of the script; the others are the differences below and their consequences. |
| Rewrites with concurrent transactions, labels, `UNDROP` and `FOR SYSTEM_TIME`; `approx_count_distinct` | Outputs read by the tester | No wrong row |
| CSV with quotes, multi-byte text and all line terminators, from files, standard input, S3 and `.zst` | 9 generated files of 6 to 90 MB | All equal the generator's rows. DuckDB read three, and agrees. |
| Invalid UTF-8, malformed quotes and blank rows | 20 files, beside the loader of `7a0a6e47` | The same rows or refusals; three errors quote the value differently |
| A file as spreadsheets and people save it | 69 variants | 15 refused with their cause, none misread |
| Truncated, corrupt and nested `.zst`; inferred and loaded times and UUIDs | 11 files, 18 columns and 14 values | None misread |
| Export of extreme values in 20 types, to a directory and SeaweedFS | 3 exports of up to 326,743 rows, each loaded twice | Equal, apart from the documented padding of `char(n)`. DuckDB reads the same values from the small one. |
| A restart, and a restore of 71 tables into a new cluster | 305 lines of aggregates, rows, defaults and keys | Equal |

## Findings, none fixed

- The retry of a committed labeled load says that an absent column "is loaded as NULL", although it has a default. Nothing is loaded.
- After a column's type has changed, a true retry of an earlier labeled load fails with 42710 instead of being skipped. No row is duplicated.
- `ALTER COLUMN ... TYPE` with `USING` and an unchanged type keeps the table's past, with the old values.
- `ADD c int DEFAULT 1, ALTER c DROP DEFAULT` succeeds in one statement; PostgreSQL gives 42703. A default of `1/0` fails no `INSERT` without rows.
- `DEFAULT 'now'`, `WITH ... INSERT` and a recursion that reads an enclosing one are refused with 0A000.

## A repeatable sample and compaction

Compaction still changes a `REPEATABLE` sample, as [sql.md](../docs/sql.md#samples) says. No cheap key is both stable and correct; this was
reasoned from the code, and not measured. A row's origin is only the id of its load, so it selects whole loads. With a hash of the values added, it still
selects all or none of a load's equal rows, which ruins the sample of a table with few distinct rows, and it reads every column.
A stable and cheap sample needs a stored row id, which changes the data format. [Bug 2308](bugs/bug-2308-compaction-changes-a-repeatable-sample.md) later chose the stable, costly one.

## Not covered

Node failures; spills and workers with little memory; resizing; rewrites that race compaction or sustained writes; AWS itself;
exports of several files for each worker; and the binary protocol and drivers for the new types.
