# Bug 2318 (open): two statements with defaults succeed where PostgreSQL fails

**Symptom.** `ADD c int DEFAULT 1, ALTER c DROP DEFAULT` succeeds, and PostgreSQL gives 42703. A default of `1 / 0` fails no
`INSERT` without rows, and PostgreSQL gives 22012. An independent tester, which is a model, found both.

**Cause.** Trivet applies the actions of `ALTER TABLE` in their written order, whereas PostgreSQL runs drops first. Trivet raises
the error of a default for a row, whereas PostgreSQL raises it while planning.

**Fix.** None was attempted. Neither loses data, and the written order is documented, so programs may rely on it.

**Test.** `DefaultDifferenceTest`, with two expected failures.
