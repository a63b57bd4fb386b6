# Bug 3202: a copy of a table's columns got rows of other columns

**Found by** an independent tester (a model). ded4da57 has this too.

**Symptom.** `CREATE TABLE copy (LIKE source)`, a concurrent `DROP COLUMN` of the source, and `INSERT INTO copy TABLE source` stored values in the wrong column.

**Cause.** The fix of [bug 3020](bug-3020-write-reverts-concurrent-alteration.md) required the first definition only of tables that are written.

**Fix.** A transaction that has created a table fails if it reads a table again, with another definition than before that creation.
The rule of [bug 3360](bug-3360-copy-through-a-view-of-another-schema.md) has replaced this check.

**Test.** Two cases of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** Such a transaction gives 40001 even if the new table is unrelated. In PostgreSQL the alteration waits.
