# Bug 18: a correlated shared input was computed for each use

**Found by** the SQL tester (a model).

**Symptom.** In a correlated subquery, a `LIMIT` among ties or a floating-point sum that was needed twice gave two
different results: 0 of 60 rows found their product.

**Cause.** `PredicatePullUp` and `DomainPushDown` removed the `Shared` node of every input that reads an outer column.

**Fix.** They remove it only from a repeatable input. Otherwise the domain is pushed into each use, and all uses get one
new `Shared` identifier, with the domain's columns as further outputs. Every use gets the whole domain, so they have the
same rows.

`PlanCopies` makes every copy of a plan. It records which leaves lie below a non-repeatable operator, and the optimizer
fails a plan that would evaluate two copies of such a leaf. The check identifies a leaf by its columns, so it does not see
one that has none left. Identifying the operators themselves was rejected, because rewrites replace them.

The check first refused two kinds of valid plan. `equal_values.sql` showed one: a domain was built on the outer plan's own leaves
and then copied. Six of 5,000 generated joins showed the other: the empty leaf that replaces a pruned use has that use's columns.

**Cost.** Such a subquery stores its input once, and is no longer decorrelated by moving its predicates.

**Test.** `single_evaluation.sql`, of which 12 queries fail at 259d100, and `NonRepeatableInputTest`, whose first 60 generated
statements gave 32 wrong answers there without a fault. `SingleEvaluationTest.checkRejectsTwoCopiesOfALimit` tests the
check. The script showed the bug at 259d100, and passes now.
