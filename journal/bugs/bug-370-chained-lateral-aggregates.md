# Bug 370: a chain of seven lateral aggregates exceeded the plan limit

**Found by** the clients tester (a model).

**Symptom.** A funnel, in which each lateral aggregate reads the previous one in an inequality, gave 54001.

**Cause.** Each domain copied all earlier subqueries with their domains. The fix of bug 74 omits only those that it does not read.

**Fix.** If the domain of an aggregate without keys would copy a long chain (bug 394), `OuterRowAggregation` numbers the outer rows, joins the
aggregate's input, and groups by the outer row. That copies nothing. Other chained subqueries remain subject to the limit.

**Cost.** In such plans, outer rows with equal values are each joined and aggregated.

**Test.** `subquery_chains.sql`, which gives 54001 without the fix.
