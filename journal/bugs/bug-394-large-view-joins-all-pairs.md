# Bug 394: a correlated aggregate over a large view joined all pairs

**Found by** a tester of the SQL fixes (a model).

**Symptom.** Over a union of 36 branches, a query that took a second exceeded 30 s.

**Cause.** The fix of bug 370 gave up the domain for every outer plan of over 100 operators.

**Fix.** It does so only if the domain would have over 300 operators, and contain three earlier domains.

**Test.** `LargeOuterPlanTest`, which fails with the fix reverted. The script passes.
