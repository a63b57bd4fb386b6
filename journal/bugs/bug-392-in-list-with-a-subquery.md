# Bug 392: an `IN` list with a subquery had another type

**Found by** a tester of the SQL fixes (a model).

**Symptom.** For a `real` column, `rate NOT IN ((SELECT ...), 0.1)` compared 0.1 in double precision, so a `DELETE` took an extra row.

**Cause.** PostgreSQL gives a common type to all values without a column of their own block. Trivet also excluded subqueries and outer columns.

**Fix.** The binder decides by the names that each value reads.

**Test.** The second part of `comparison_types.sql`, which fails without the fix.
