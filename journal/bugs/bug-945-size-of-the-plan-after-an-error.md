# Bug 945: the plan after an error is too large

**Open.** It gives an error or a delay, and no wrong row.

**Found by** generated statements, and an independent tester (a model).

**Symptom.** With ten subqueries whose keys fail, 54001 replaces the statement's own error, which it quotes. Nested failing keys are slow: on three rows
and a busy host, scalar subqueries took 16 s at depth 8, and over 30 s at depth 14.

**Cause.** Plans are trees, and a join whose key fails copies an input. [Errors as values](../errors-as-values.md) has the partial fixes.
A complete one needs plans that are graphs, and was not tried.

**Test.** `UnneededErrorTest.neededErrorOfManySubqueriesKeepsItsSqlState` is an expected failure.
