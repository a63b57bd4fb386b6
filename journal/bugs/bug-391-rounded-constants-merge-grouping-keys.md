# Bug 391: rounded constants merged grouping keys

**Found by** a tester of the SQL fixes (a model).

**Symptom.** For an integer `q`, the keys `q > 1.5` and `q > 1.7` became one, so subtotals looked like detail rows.

**Cause.** Binding rounds the constant of an inequality to the column's type before keys are matched.

**Fix.** A block with several sets keeps the constant, except in `WHERE` and `ON`.

**Test.** The first part of `comparison_types.sql`, which fails without the fix.
