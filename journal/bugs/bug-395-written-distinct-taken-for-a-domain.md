# Bug 395: an unneeded CTE was evaluated

**Found by** a tester of the SQL fixes (a model).

**Symptom.** A non-repeatable CTE of two untaken branches raised 22012 if one joined it to a `SELECT DISTINCT`, if a condition that can
fail read it, or if CTEs read each other. 259d100 answered.

**Cause.** The first fix of bug 193 guarded the CTE by the domains of its uses, recognized by their form. It took the `DISTINCT` for one,
and gave up on a domain that needs the CTE itself. No single plan can cover two CTEs of which each decides whether the other is needed.

**Fix.** `LazySharedInputs` replaces that guard. Each use is first a plan that raises an internal error if a row needs it.
`GuardedRetry` then runs the statement again, with one evaluation of that CTE.

**Cost.** After an error, one more run for each such CTE that is needed.

**Test.** The last five queries of `unneeded_ctes.sql`. The first fails on the code before 149649e0, and the next two before this fix.
The script passes. Of 400 generated queries, 11 that PostgreSQL answers raised 22012 before the fix,
and none after it.
