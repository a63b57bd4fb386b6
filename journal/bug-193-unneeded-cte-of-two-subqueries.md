# Bug 193: a CTE that two untaken branches read was evaluated

**Found by** a tester of the fix of bug 19 (a model).

**Symptom.** A CTE with a floating-point sum, read by two scalar subqueries in untaken `CASE` branches, raised 22012. 259d100 answered.

**Cause.** Each subquery would guard its own copy of the CTE. Two copies of a non-repeatable CTE gave wrong rows (bug 19), so it ran once, without a guard.

**Fix.** `SharedInputGuards` gives the one evaluation the union of all subqueries' domains. A domain that depends on an earlier use is
computed as if the CTE were empty. That is exact unless the earlier use is needed, and then the CTE runs anyway.

**Cost.** The plan after an error computes the domains once more. The CTE stays unguarded if a domain has over 100 operators (bug 72),
or reads the CTE and can itself fail or is not repeatable.

**Test.** `unneeded_ctes.sql`, which fails without the fix.
