# Bug 2046: some forms of CREATE INDEX were refused

**Symptom.** `USING`, `CONCURRENTLY` and `WHERE` gave 0A000, although the statement is documented to create nothing. An
independent tester, which is a model, found it.

**Cause.** The grammar had only the plain form.

**Fix.** It has all clauses of PostgreSQL 15. `UNIQUE` stays refused, because it would promise a check.

**Test.** `SessionTest.reportsThatCreateIndexHasNoEffect`.

**Cost.** None.
