# Bug 115: PostgreSQL raises some errors of unneeded operands, and Trivet does not

**Found by** the differential tester, in the unreleased work of a3b67e70.

**Symptom.** `CASE WHEN n > 0 THEN n ELSE 1 / 0 END` fails in PostgreSQL while it is planned, even if no row takes the
branch. So do `count(x)`, `pg_typeof(x)` and `n = ANY (ARRAY[n, x])` where `x` fails on some row. Trivet returns the
rows that the statement defines.

**Decision.** The change of a3b67e70, which added these errors, is not taken over. No value is wrong, and PostgreSQL's
manual (4.2.14) leaves open whether an unneeded subexpression is evaluated. The documents of 259d100 promise that an
untaken `CASE` branch raises no error, so the change would break working programs, and their users would gain nothing.
No fix is possible within that promise: the same statement cannot both fail and raise no error.
The change was also incomplete: it guessed from types which functions PostgreSQL folds.

**Fixed: where only Trivet failed.** 30,000 generated expressions had four such statements, all of one kind: `NULL - to_date('x', 'DD')`.
PostgreSQL does not fold a stable function, and drops it beside a NULL. `ConstantFolder` now does the same.

**Test.** `null_operands.sql` has those four, and a `make_timestamptz` from seed 82004026. It fails with either fix reverted.
`OpenBugsTest` has the missing error as an expected failure.
