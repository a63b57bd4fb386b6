# Bug 945: the plan after an error is too large

**Open.** It gives an error or a delay, and no wrong row.

**Found by** generated statements, and an independent tester (a model).

**Symptom.** With ten subqueries whose keys fail, 54001 replaces the statement's own error, which it quotes. Nested failing keys are slow: on three rows
and a busy host, scalar subqueries took 16 s at depth 8, and over 30 s at depth 14.

**Cause.** Plans are trees, and a join whose key fails copies an input. [Errors as values](../errors-as-values.md) has the partial fixes.
A complete one needs plans that are graphs, and was not tried.

**Test.** `UnneededErrorTest.neededErrorOfManySubqueriesKeepsItsSqlState` is an expected failure.

**An attempt that is not merged.** `PlanContext.canCopyJoinInput` can refuse copies once a quarter of the 5,000 operators is used, so that later joins
emit their undecided pairs themselves. That ended the expected failures of this bug and of bug 72, in 14 s and 5 s on an overloaded host. Its comparison with
PostgreSQL (`FallibleJoinTest`) did not finish in time.
