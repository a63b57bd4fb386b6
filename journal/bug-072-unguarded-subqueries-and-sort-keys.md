# Bug 72: `CASE`, `OR` and `FILTER` did not prevent some errors

**Found by** the SQL tester and the acceptance checks (models).

**Symptom.** A guarded division failed as the left operand of `ALL`, and as a sort key of `string_agg`. `kind > 1 OR id = (SELECT ...)`
failed with 21000.

**Cause.** `ExistenceJoiner` guarded the subquery but not its comparison. `FILTER` guarded only arguments, and none if it was
volatile. `OR` and `AND` guarded nothing.

**Fix.** In the plan that runs after an error, the comparison's outer operands are NULL where the guard fails, and each operand
of `OR` and `AND` is guarded by those before it. `FILTER` guards sort keys too, and a volatile one is computed once and then guards.

A guard that reads a subquery copies its join, so of the earlier operands that have subqueries only the first two guard, or the first six
if none of those can fail. The rest is open: plans are trees, so each further guard doubles the plan (bug 192).

**Cost.** Only the plan after an error is slower.

**Test.** `deferred_errors.sql`, and the last query of `subquery_chains.sql`. Both scripts pass. `OpenBugsTest` has the rest as an
expected failure.
