# Bug 2021: a CTE with an unused window column failed with XX000 under the result cache

**Found by.** Independent testers, which are models.

**Symptom.** From a table's second load on, a query failed with `the plan evaluates a non-repeatable subplan twice` if it read a CTE twice
and did not use its non-repeatable column. So did `CREATE MATERIALIZED VIEW`.

**Cause.** Binding marks the leaves below a non-repeatable operator as exclusive copies. The cache starts from a pruned plan, where that
operator is gone, so the optimizer rightly inlined the CTE and the check read stale marks. Only data and limit errors led back to the
query's own plan.

**Fix.** `DerivedPlans.normalizePlan` releases the leaves that no non-repeatable operator reads any more. `DerivedPlans.checkRecoverable` is
the one rule for the cache, covering views and `REFRESH`: after any error but a cancellation or a shutdown, the query's own plan runs. It
logs and counts internal errors, and the tests assert that there are none.

**Test.** `DerivedPlanTest.sharedInputMayLoseItsUnrepeatableColumn`.

**Cost.** One more walk of the plan. A statement whose derived plan fails for a lasting cause fails after two attempts, not one.
