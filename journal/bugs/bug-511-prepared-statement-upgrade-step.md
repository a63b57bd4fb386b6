# Bug 511: the changelog omitted a change of prepared statements

**Found by** the operator's tester (a model).

**Symptom.** After a table was rebuilt with a longer `varchar`, a prepared query gave 0A000, where 259d100 went on.

**Cause.** The fix of [bug 23](bug-023-stale-result-columns.md) compares names and type modifiers, as PostgreSQL does.
That had no upgrade step.

**Fix.** The changelog has the step.

**Test.** `PreparedStatementTest.driverPreparesAgainAfterDdl` covers the behavior.
