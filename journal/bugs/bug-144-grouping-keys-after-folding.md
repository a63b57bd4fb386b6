# Bug 144: grouping keys were matched after their parameters were replaced

**Found by** the SQL and clients tester (a model).

**Symptom.** `ROLLUP (date_trunc($1, at), date_trunc($2, at))` with two equal values gave its subtotal as a second
detail row. `coalesce(current_date::text, 'Total')` under `ROLLUP (current_date)` never gave `Total`.

**Cause.** The binder replaces parameters and session functions with constants, and folds them, before keys are matched.

**Fix.** In a block with several sets, `ParameterizedKeys` binds such keys first. Each becomes a column wherever the
same expression has the same parameters.

**Test.** The last statements of `grouping_matches.sql`.
