# Bug 193 (open): a CTE that two untaken branches read is evaluated

**Found by** a tester of the fix of bug 19 (a model).

**Symptom.** A CTE with a floating-point sum, read by two scalar subqueries in untaken `CASE` branches, raises 22012. 259d100 answered.

**Cause.** Each subquery would guard its own copy of the CTE. Two copies of a non-repeatable CTE gave wrong rows (bug 19), so it runs once, without a guard.

**Not fixed.** One evaluation would need the union of all guards, and a later guard can depend on an earlier subquery's value. That was
not built. The fix of bug 19 stays, because a wrong answer is worse than this error.

**Test.** `UnneededCommonTableTest`, an expected failure.
