# Errors that depend on the order of evaluation

## Problem

The differential tester excused any difference in errors if some operand failed by itself in both
databases. With that rule removed, 101 of 52,643 statements failed (48,000 seeds from 31,000,000):
24 only in Trivet, 15 only in PostgreSQL, and 62 in both with different SQLSTATEs. The rule had also hidden a
plain fault: the guarded plan of `percentile_disc(0.5) ... FILTER` raised 42803.

## Kinds and fixes

No option was timed. Apart from constants and arrays, only the plan that runs after an error changed.

| Kind | Chosen | Rejected |
|---|---|---|
| PostgreSQL evaluates an argument of `lag`, `nth_value` or a window aggregate only on the rows that a result reads. | The window fetches the argument's columns, and the expression moves above it. For an aggregate, a mirrored frame finds the rows that are in no frame (`WindowDeferral`). | Errors as values in vectors, which every kernel would have to carry. |
| A join key was computed on rows that an empty input or another join removes. | The key is NULL where it fails. A second branch joins the failing rows with the rest, and raises the error if one survives. Other joins than inner ones compute a key only if the other input has a row (`JoinKeyGuards`). | A nested loop. A key that is just NULL, which silently drops rows. |
| PostgreSQL's planner raises the error of an immutable function of constants in any branch that it cannot prune. A NULL constant removes a failing stable call. | The binder marks such a constant, folding drops it only by PostgreSQL's rules, and the optimizer raises what remains after column pruning. | Raising it in the binder: an unused column of a view must not fail. Treating every unfolded constant as invalid: `1 / (SELECT 0)` looks the same after decorrelation. |
| PostgreSQL evaluates all elements of an array, the argument of `pg_typeof`, and the second operand of `position` first. It checks NULL frame offsets first. | The same. | |
| Two rows or two select items fail differently. | Left open, with a witness. | Evaluating row by row in storage order. |

## Still different

- An expression with a `timestamptz`, or with both text and a date, counts as stable even where
  PostgreSQL folds it. Its error then waits for a row.
- Trivet folds a stable condition of constants, and PostgreSQL does not. So an invalid constant in the branch that
  it excludes fails only in PostgreSQL (seed 42,005,329). A fix needs each overload's exact volatility: with a guess,
  statements would fail only in Trivet.
- A `RANGE` frame that excludes the current row evaluates its aggregate's argument on all rows.
- An outer join's key is computed on rows that a later join would remove.

## Runs

| First seed | Compared | With a witness | Failures |
|---|---|---|---|
| 31,000,000, repeated | 52,612 | 48 | 13: ten negative frame offsets that were reported while the statement was prepared, and three for which no witness was tried yet |
| 32,000,000 | 52,045 | 43 | 8: one invalid constant in a subquery, and seven that lacked a witness |
| 32,000,000, with `TIME` in the grammar | 52,010 | 51 | 9: eight faults, five of them in conversions of `TIME`, and one that lacked a witness |
| 33,000,000 | 52,280 | 39 | 3: `count(x)` became `count(*)` although `x` fails; the modifiers of a `USING` column; one that lacked a witness |
| 34,000,000, stopped early | | | 4: wrong values of `width_bucket` and `to_char`, and two that lacked a witness |
| 35,000,000 | 52,100 | 45 | 3: an array's constant cast; PostgreSQL's own fault with `ANY ('{}')`; one that lacked a witness |
| 36,000,000 | 52,295 | 36 | 1: the implicit cast of a date argument to `timestamptz` counted as immutable |
| 41,000,000, with the stricter witnesses | 52,241 | 39 | 0 |
| 42,000,000 | 52,000 | 38 | 4: the type of `nullif(time, interval)`; an error that page skipping hid; the stable condition above, not fixed; `to_char`'s 42601, below |
| 43,000,000 | 52,102 | 32 | 0 |
| 51,000,000 | 51,996 | 48 | 1: an internal error when the guarded plan folded a `CASE` to a column; 0 after its fix |
| 52,000,000 | 52,117 | 59 | 0 |

Each run followed the fixes for the one before it, and up to 36,000,000 also its new kinds of witness. A clean run
was followed by one with four failures, so more runs will find more.

## Review of the witnesses

This review is model-labelled, and not by their author.

| Witness | Finding |
|---|---|
| Another row order; another plan | Sound: the text and the rows are the same. About four in five witnesses are of the first kind. |
| An equivalent operand, condition or comparison | It could make an invalid statement valid: `ORDER BY (SELECT 1.5)` excused the missing error of `ORDER BY 1.5`. It now explains only SQLSTATE classes 21 and 22. |
| A second error | Its probe read all rows, also those that `WHERE id < 5` or a join removes. It now reads the statement's rows. |
| `WHERE false` for `WHERE x > true` | Removed. It excused page skipping, which hid the error of `x`. |
| An operand that is invalid without being evaluated | Sound: both errors belong to the statement. |

Limiting the first two kinds to classes 21 and 22 as well was wrong: `to_char` raises 42601 for its template only when a
row reaches it. That limit was removed again.

Two gaps remain. A script ends at a statement with a witness, so the rows that it stored are not compared. And
`(SELECT ...)` stops PostgreSQL's constant folding, so the tester can excuse a missing error of an invalid constant;
`error_order.sql` tests those.
