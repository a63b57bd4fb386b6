# Bug 493: an `IN` list with a window or a star had another type

**Found by** the core tester (a model).

**Symptom.** For a `real` of 0.1, `rate IN (row_number() OVER (ORDER BY id), 0.1)` was false and `rate IN ((SELECT o.*), 0.1)` true.
PostgreSQL gives the opposite.

**Cause.** The values that read no column get a common type (bug 392). A window's keys counted as read, and a star's columns did not.

**Fix.** Both now count as in PostgreSQL.

**Test.** The last query of `comparison_types.sql`, which fails without the fix. The script passes.
