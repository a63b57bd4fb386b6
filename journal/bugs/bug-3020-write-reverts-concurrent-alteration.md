# Bug 3020: a copy that was written back reverted a concurrent `ALTER TABLE`

**Found by** an independent tester (a model). ded4da57 has this too.

**Symptom.** Under `READ COMMITTED`, a job copied a table, another session altered it, and the job wrote the copy back with `DELETE` and `INSERT`, or with `MERGE`.
The migration was lost, or values were stored in the next column.

**Cause.** The fix of [bug 2722](bug-2722-swap-reverts-a-column-change.md) required the first query's definition only for truncations, drops and renames.

**Fix.** `ReadSet.requireDefinition`, which every write calls, requires it.

**Test.** Four cases of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`. One of them, a `LIKE` and then an `INSERT` into its source, was expected to commit.
The rows could as well have come from the copy, so that expectation was the bug.

**Cost.** A transaction that queries a table, and writes it after a concurrent `ALTER TABLE`, gives 40001. In PostgreSQL the alteration waits.
One that only reads an altered table sees its new definition, as `READ COMMITTED` promises, unless it has [created a table](bug-3202-copy-of-altered-source.md).
