# Bug 119: a join lost a sorted subquery's order

**Found by** the differential tester, in the unreleased work of a3b67e70.

**Symptom.** `SELECT id, total FROM ranked, (SELECT sum(score) AS total FROM scores) t LIMIT 3` gave any three rows of
the sorted view. PostgreSQL can only run such a join as a nested loop, and gives the first three.

**Cause.** Only a `LATERAL` join passed on the order.

**Fix.** That of a3b67e70: every join has the order of a nested loop.

**Cost.** Sorting the result of every such join caused bug 191, whose fix restricts that.

**Test.** `sorted_inputs.sql`.
