# Independent checks of arrays

This model-labelled review is by a tester who wrote none of the array code. It ran on three coordinators and three workers as processes, with
default settings, and compared answers with PostgreSQL 17.10. Release e135abfc created the tables and the first views, and `d92d3632` then opened them.

## Finds

| Bug | Status |
|---|---|
| [4550](bugs/bug-4550-commands-compare-an-array-with-text.md): `trivet load`, `export`, `backup` and `restore` failed at login | Fixed |
| [4551](bugs/bug-4551-unnest-omits-elements.md): `unnest` omitted elements | Fixed: over 32 elements give 54000 |
| [4552](bugs/bug-4552-binary-array-element-type-is-not-checked.md): a binary array's element type is ignored | Open |

The suspected truncation of an ACL does not occur, because `unnest` of an ACL gets 0A000. Role settings showed it.

## Checks that found no wrong answer

- Arrays of `double precision`, `real`, `numeric`, `interval`, `bpchar`, `text` and `numeric(30,2)` were keys of groups, joins, `DISTINCT`, `IN`, `NOT IN`,
  top-N sorts and ranks over 200,000 rows, with equal values of different bytes. These 84 queries ran with default memory and with 8 MB.
  One exceeded the 4 MiB limit of `string_agg` both times. The second run could use the result cache.
- A join and an ordered `array_agg` with array keys spilled 34 MB under `EXPLAIN ANALYZE`. It gave PostgreSQL's answer with two other constants,
  once with a worker killed 0.15 s after its start.
- About 150 small statements covered ordered `array_agg` with outer joins, subqueries, `ROLLUP` and windows, NULL rejection, casts, literals, an array of 8 MB,
  repeated queries and a refresh after an append, and psycopg's text and binary lists under `ANY` and `ALL`.
- None of 18 hand-written binary arrays, most of them malformed, crashed a node. Five got 22P03 where PostgreSQL has another SQLSTATE.
- Views of the old release that use `ANY`, `unnest`, `array_agg` and catalog arrays gave the right rows. Its materialized view of `conkey` refreshes, and keeps the type `text`.
- A backup with those views, a view with an array column and a materialized view of an array's text was restored to a new cluster.
- `CREATE TABLE AS`, `ADD COLUMN` and `ALTER COLUMN TYPE` with an array gave 0A000, and an export was refused. None left a table or a file.
  `INSERT` of an array into a `text` column stores its text, as in PostgreSQL.
- psql's `\d`, `\d+`, `\dp`, `\ddp`, `\du`, `\dn+` and `\l` work. `\drds` fails, because there is no `pg_db_role_setting`.

`'[1:2]={1,2}'` and `array_position` with three arguments get 0A000.

## Not tried

JDBC beyond the existing tests, arrays near 64 MiB, forced optimizer rewrites, a coordinator's failure, and old views that apply string functions to catalog arrays.
No plan was read to confirm that a runtime filter had an array key, or that a repeated query used the result cache.
