# Generating expressions for the differential tester

## Problem

More than 100,000 generated join queries found no wrong row, yet reviews by hand found sixteen kinds
of difference in the binder and the functions. The join generator avoids anything that can fail, uses
few types, and compares values and not text. `ScalarDifferentialTest` compares text, but only of
single calls.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| A grammar in text files, by class of type | Calls derived from the registry's signatures | A signature does not say which strings are patterns or zones, and cannot show a missing overload. A test checks the grammar against the registry's names. |
| Shrink to the shortest operand that differs by itself, then replace columns by one row's constants | Only replace subtrees | Most findings become one call, whose shape groups them: 1,093 failures gave 319 kinds. |
| Every query has a total order, and labels mark open results | Compare multisets with a tolerance | The order is tested too, and all other columns must match exactly. |

## What it finds at commit 7026cb3

Seeds 0 to 5,999, through `--url`, took 37 s. Of 6,453 statements, 1,093 failed. Among them:

| Known kind | Shrunk finding, abbreviated |
|---|---|
| `CREATE TABLE AS` takes a computed scale | A column made by `extract` stores 0.1 as 0 |
| Decorrelation merges equal values | `(SELECT count(*) ... WHERE k <> date + c_interval)` is 11, not 9 |
| No common type in `lag` | `lag(c_char2, 1, 'longer text')` is `lo` |
| No common type in an array | `0.1::real = ANY (ARRAY[0.1, 2.5])` is true |
| `CET` has no summer time | A difference of timestamps is an hour off |
| A view follows its replaced base | `SELECT *, 1` gains a column |
| `DISTINCT ON` over a sorted subquery | Another row of the group |
| Regular expression preferences | `regexp_count('Ab c', '[[:alpha:]]l?\S*?')` is 3, not 2 |
| `to_number` ignores positions | `to_number('50%', '9')` is 50, not 5 |
| A volatile call is repeated | `coalesce(nullif(coin, 0), 1) <> 1` holds for 22 rows |
| `ROLLUP` of one column twice | The row `(12, NULL)` is missing |
| An outer aggregate with a subquery | 12 rows, not 1 |
| Scales and padding in conditionals | `unnest(ARRAY[floor(-1.25), 0.1])` prints -2.0 |
| A guarded division in a subquery | 22012 |
| `HAVING` on a date plus an interval | 42803 |

Interval qualifiers showed up as syntax errors in `CAST`. The wrong value of `'90'::interval minute`
did not, because the grammar never ends a select item with the qualifier.

## New faults

`'2024-01-31'` was read as an interval of 2024 years. `1e23::float8` printed a midpoint between two
doubles, which PostgreSQL never does. `CET` and `EST5EDT` had the histories of Brussels and New York.
`exp(1)` and `ln(3)` differed in the last bit. About twenty more concerned rounding, modifiers, and
where an error arises. The rarest came once in 300,000 statements, so further runs will find more.

For the last bit there were three options. None was timed.

| Option | Result |
|---|---|
| Keep `StrictMath` | The same on all nodes, but not PostgreSQL's value for common arguments |
| Round correctly in Java | The same on all nodes, but glibc itself does not, as for `cbrt(2)`. Not built. |
| Call the C library (chosen) | PostgreSQL's value. Nodes with different libraries could split a group, so a call carries a hash of 65,536 results, and a node with another hash refuses it. A difference that no probe meets would go unnoticed. |

## Wrong guesses

- PostgreSQL's type modifiers were expected to follow from the syntax. Its planner folds a constant
  `CASE`, and `CREATE TABLE AS` then takes the remaining branch's modifiers.
- PostgreSQL was expected to be right. It returns garbage when the seconds of `make_interval` overflow,
  so the grammar bounds them. It also gives `x < ANY ('{}')` the value false in the unmatched rows of a
  left join. The tester still reports that.
- PostgreSQL reads `'###.##'` as an interval of zero. Trivet raises 22007, which the tester reports.

## Runs on fresh seeds

Each run followed the fixes for the one before it. The last took 102 s in three processes, and 19
minutes of CPU time.

| First seed | Compared | Refused | Failures |
|---|---|---|---|
| 500,000 | 65,071 | 832 | 3: two faults, and PostgreSQL's with the empty array |
| 600,000 | 52,004 | 577 | 3: two faults, and an operator that PostgreSQL resolves to JSON |
| 700,000 | 52,251 | 590 | 1: an implicit cast that Trivet skips beside a NULL, now counted as evaluation order |
| 800,000 | 52,281 | 591 | 1: Trivet accepts `SELECT 'no' UNION ALL SELECT NULL UNION ALL SELECT false` |

PostgreSQL rejects the last statement, because it makes the first two operands text. Trivet now does too.

Three later runs of 16,000 scripts, from seeds 11,000,000, 12,000,000 and 13,000,000, found three
differences in which error a statement raises:

| Statement | Cause |
|---|---|
| `max(true) FILTER (WHERE coalesce('t', 'no'))` | The function was resolved before `FILTER` was bound. |
| A NULL concatenated with `to_char(0.01, 'FM9EEEE')` | `EEEE` was refused before the template was validated, and folding the concatenation to NULL dropped the error. |
| `ARRAY[5000000000, '1.50']::smallint[]` | The first cast was evaluated before the literal was parsed. |

Three runs on fresh seeds followed, each after a fix. Each had four ranges of
12,000 seeds, whose starts are 100,000 apart.

| First seed | Compared | Refused | Ambiguous | Evaluation order | Skipped | Failures |
|---|---|---|---|---|---|---|
| 21,000,000 | 51,771 | 645 | 277 | 113 | 16 | 1: an array's cast overflowed in a `CASE` branch that is never reached (seed 21,107,023) |
| 22,000,000 | 52,123 | 599 | 239 | 119 | 20 | 0 |
| 23,000,000 | 52,033 | 598 | 270 | 106 | 14 | 0 |

The binder had evaluated that cast. Deferring the error for every array was wrong: `count(*)` over
`unnest` reads no element, so it returned a count. Only `ANY` and `ALL` defer it.

Validating the template was expected to settle the `EEEE` statement. Repeating the three earlier runs
after the second run above showed that it still failed (seed 13,007,464; 1 of 52,034 statements). Since
then, a strict call is not folded to NULL if one of its constant arguments fails.

Recent runs found up to three differences in 50,000 statements, so one clean run does not show that
none remain.

## After `time` and `uuid` were added

| Commit | First seed | Compared | Refused | Ambiguous | Evaluation order | Skipped | Failures |
|---|---|---|---|---|---|---|---|
| `b1dd4ea5` | 193,000,000 | 54,146 | 608 | 323 | 81 | 20 | 1: [bug 1480](bugs/bug-1480-seconds-checked-before-rounding.md) |
| `6b62eb0b` | 194,000,000 | 54,145 | 596 | 325 | 80 | 15 | 1: [bug 1481](bugs/bug-1481-sqlstate-of-an-invalid-time.md) |
