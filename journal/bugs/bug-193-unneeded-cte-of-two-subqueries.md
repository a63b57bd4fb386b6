# Bug 193: a CTE that two untaken branches read was evaluated

**Found by** a tester of the fix of bug 19 (a model).

**Symptom.** A CTE with a floating-point sum, read by two scalar subqueries in untaken `CASE` branches, raised 22012. 259d100 answered.

**Cause.** Each subquery would guard its own copy of the CTE. Two copies of a non-repeatable CTE gave wrong rows (bug 19), so it ran once, without a guard.

**Fix.** The CTE is left out until a run shows that a row needs it (bug 395). The first fix gave its one evaluation the union of all
subqueries' domains, which failed where a domain depends on the CTE.

**Cost.** After an error, one more run for each such CTE that is needed.

**Test.** `unneeded_ctes.sql`, which fails without the fix.
