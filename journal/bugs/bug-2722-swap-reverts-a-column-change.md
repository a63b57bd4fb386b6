# Bug 2722: a copy and swap reverted a concurrent change of columns

**Found by** an independent tester (a model).

**Symptom.** Under `READ COMMITTED`, a job copied a table, another session dropped or renamed its columns, and the job swapped the copy in.
The dropped column was back, or two columns had each other's values. ded4da57 has this too.

**Cause.** `ReadSet.requireRows` took the rows from the table's first query, but its definition from the current statement. These two
changes do not advance the version of the rows.

**Fix.** It also requires the definition that the first query saw.

**Test.** `ConcurrentDefinitionTest.refusesSchemaRenameAfterAConcurrentColumnDrop`, and three cases of `refusesCommitThatReliesOnAChangedFact`.

**Cost.** A transaction that queries a table, and later truncates, drops or renames it, gives 40001 after any concurrent `ALTER TABLE` of it.
