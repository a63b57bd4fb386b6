# The SQL front end: an ANTLR grammar and our own binder, not Calcite

## Problem

Clients send PostgreSQL's dialect, including the catalog queries of psql and the drivers, and expect
PostgreSQL's result types and error codes. The design started from Apache Calcite. Earlier trials
had shown that it rejects everyday PostgreSQL syntax, that 1.42.0 gives `::` the wrong precedence,
and that a ten-table query takes 2.4 s to convert in a cold JVM.

## Options

Calcite 1.41.0's Babel parser (BABEL conformance, no other configuration) was compared with the
grammar in `Postgres.g4`, on parsing alone. The 32 statements were written to cover PostgreSQL
syntax that analysts and clients use, by the author of the grammar and after it, so the count shows
what Calcite lacks and not that the grammar is complete. Times are three alternating runs in fresh
JVMs on a 32-core machine that was heavily loaded by other work, so only their order is meaningful.

| | Calcite Babel | ANTLR grammar |
|---|---|---|
| Statements accepted | 16 of 32 | 32 of 32 |
| First parse of `q07.sql`, with class loading | 774, 831, 861 ms | 497, 441, 461 ms |
| Warm parse of `q07.sql` | 1.07, 0.84, 0.78 ms | 0.82, 0.55, 0.42 ms |
| `INSERT` of 100,000 rows of four values | 1350, 1516, 1407 ms | 1728, 874, 838 ms |

Calcite rejected `interval '3 days'`, `DISTINCT ON`, dollar quotes, `'{1,2}'::int[]`, `GROUPS`
frames, `AT TIME ZONE`, `WITH TIES`, `AS MATERIALIZED`, `OPERATOR(pg_catalog.~)`, a nested comment
with `ISNULL`, `DISTRIBUTED BY`, `DROP TABLE` of two tables, `COPY`, `BEGIN` with two modes,
`EXPLAIN (...)` and `DECLARE`. Adding these means forking its JavaCC templates. Its validator also
has other typing rules (string literals are padded `CHAR(n)`), so the binder would have had to
override it nearly everywhere.

Speed did not decide: the parsers are within a factor of two. The dialect did.

## Decision

A grammar of about 350 lines, parsed with SLL prediction and with full LL only after a failure, and
a binder that takes all typing from the `expression` package.

- **Unsupported syntax is not in the grammar.** Describing `ALTER TABLE` or `ON CONFLICT` only to
  refuse them would double it. When a parse fails, the tokens at the start of the statement and
  around the error are matched against a list of known features, and a match gives 0A000 with the
  name. A wrong match can change only the error of a statement that is rejected anyway. The words
  that could be misread as an alias (`TABLESAMPLE`, `RETURNING`) are reserved.
- **`PRIMARY KEY` and `UNIQUE` are refused.** Accepting them unenforced would let a load succeed
  that PostgreSQL rejects. A plain `CREATE INDEX` changes no result, so it is accepted and ignored.
- **Depth is checked three times**, because each check misses something: parentheses in the token
  stream (prediction looks across them before any rule runs), rule depth in the parser
  (`NOT NOT ...` has no parentheses), and tree depth in the builder (the parser reads `a + a + ...`
  in a loop, but the tree is deep).
