# Bug 945: the plan after an error is too large

**Narrowed.** It gives a delay, and no wrong row.

**Found by** generated statements, and an independent tester (a model).

**Symptom.** With ten subqueries whose keys fail, 54001 replaced the statement's own error. Nested failing keys are slow: on three rows
and a busy host, scalar subqueries took 16 s at depth 8, and over 30 s at depth 14.

**Cause.** Plans are trees, and a join whose key fails copies an input. [Errors as values](../errors-as-values.md) limited each copy, but not their sum.

**Fix.** `PlanContext.canCopyJoinInput` refuses copies once a quarter of the 5,000 operators is used, so later joins emit their undecided pairs themselves.
60 such subqueries now raise their own error, after 26 s on an overloaded host.

**Test.** `UnneededErrorTest.neededErrorOfManySubqueriesKeepsItsSqlState`. With this change and the split `FULL JOIN` of bug 114, which was later removed, `FallibleJoinTest` had no wrong result in
500 statements each of seeds 1, 101, 103, 104 and 106. The casts that fail only in Trivet went from 41 to 35. Seeds 201 and 202, with half of the joins `FULL`, had none either.
Seed 101 still exceeds that test's 2% of such casts, with 13; it had 16.

**Cost.** In a large plan after an error, the later joins take time in proportion to the failed rows times their other input.

**Open.** Depth 14 still takes over 30 s. A complete fix needs plans that are graphs, and was not tried.
`UnneededErrorTest.errorOfDeeplyNestedKeysPrecedesTheTimeout` is the expected failure.
