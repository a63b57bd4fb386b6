# Bug 2193: a column swap turned a concurrent value into NULL

**Symptom.** A migration copied a column and swapped the two names. A row that was inserted meanwhile had NULL under the old
name. An independent tester, which is a model, found it.

**Cause.** `DROP COLUMN` and `RENAME TO` required unchanged rows, but `RENAME COLUMN` did not.

**Fix.** It does now.

**Test.** `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** In a transaction, `RENAME COLUMN` can fail with 40001 beside loads. In autocommit it does not.
