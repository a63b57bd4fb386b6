# Bug 2318: two statements with defaults succeeded where PostgreSQL fails

**Symptom.** A default of `1 / 0` failed no `INSERT` without rows, and PostgreSQL gives 22012. `ADD c int DEFAULT 1, ALTER c DROP DEFAULT`
succeeds, and PostgreSQL gives 42703. An independent tester, which is a model, found both.

**Cause.** Trivet raised the error of a default for a row, whereas PostgreSQL raises it while planning. Trivet applies the actions of
`ALTER TABLE` in their written order, whereas PostgreSQL runs drops first.

**Fix.** `INSERT`, `UPDATE` and `MERGE` evaluate an immutable default when they bind it. One that reads the time or a setting still fails only for a row,
as in PostgreSQL. `COPY` is [bug 3122](bug-3122-empty-copy-with-a-failing-default.md).

**The order is not changed, and is no defect.** `docs/tables.md` of ded4da57 promises the written order, and the statement does exactly that.
PostgreSQL's order would turn a documented statement into an error, and give no user anything.

**Test.** `DefaultDifferenceTest`. Its expected failure for the order became a test of the written order.

**Cost.** A default that can fail, and is not folded to a constant, is bound twice.
