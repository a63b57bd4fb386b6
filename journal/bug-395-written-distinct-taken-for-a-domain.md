# Bug 395 (partly open): an unneeded CTE in a join was evaluated

**Found by** a tester of the SQL fixes (a model).

**Symptom.** A non-repeatable CTE of two untaken branches raised 22012 if one joined it to a `SELECT DISTINCT`. 259d100 answered.

**Cause.** The fix of bug 193 recognizes a domain by its form, and took the `DISTINCT` for one.

**Fix.** A use is needed only if all such inputs around it have a row.

**Open.** The CTE still runs if a condition reads it and can fail. The tester also saw 22012 in 11 of 230 generated queries that PostgreSQL and 259d100 answer, with CTEs that read each other or conditions that read the CTE. Those were not reduced.

**Test.** The last query of `unneeded_ctes.sql`. `UnneededRowErrorsTest` has such a condition as an expected failure.
