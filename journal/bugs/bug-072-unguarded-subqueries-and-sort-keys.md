# Bug 72: `CASE`, `OR` and `FILTER` did not prevent some errors

**Found by** the SQL tester and the acceptance checks (models).

**Symptom.** A guarded division failed as the left operand of `ALL`, and as a sort key of `string_agg`. `kind > 1 OR id = (SELECT ...)`
failed with 21000.

**Cause.** `ExistenceJoiner` guarded the subquery but not its comparison. `FILTER` guarded only arguments, and none if it was
volatile. `OR` and `AND` guarded nothing.

**Fix.** In the plan that runs after an error, the comparison's outer operands are NULL where the guard fails, and each operand
of `OR` and `AND` is guarded by those before it. `FILTER` guards sort keys too, and a volatile one is computed once and then guards.

A guard that reads a subquery copies its join, so at first only two of the earlier operands that have subqueries guard, or six if none
of those can fail. If that plan fails too, one with all guards runs. Subqueries that cannot fail then guard in any number: 30 were tried.

**Open.** Plans are trees, so each subquery that can fail multiplies the plan (bug 192). Seven `EXISTS` or three nullable `IN` before
the guarded one stayed within the limit of 5,000 operators, and four `IN` did not. Beyond it the error stays. A complete fix needs plans
that are graphs, in every rewrite.

**Cost.** Only the plans after an error are slower. A real error in such a statement takes a third run.

**Test.** `deferred_errors.sql`, and the last queries of `subquery_chains.sql` and `fallible_keys.sql`. Both scripts pass.

**Later.** With [errors as values](../errors-as-values.md), data exceptions need no guard: `FailingJoinKeyTest` has 14 subqueries in one `OR`.
The limit above remains for the errors that are not carried.

Carried errors reached the size limit too: ten subqueries with failing keys behind a true operand of `OR` gave 54001. The fix of
[bug 945](bug-945-size-of-the-plan-after-an-error.md) ended that, and 25 now give the answer. `UnneededErrorTest.subqueriesBehindATrueOperandRaiseNoError` has ten.

**Open** for the errors that are not carried, such as 21000 behind eight `IN` subqueries. `UnneededErrorTest.skippedSubqueryWithSeveralRowsRaisesNoError` is the expected failure.
