# Bug 2900: a swap of a `LIKE` copy reverted a concurrent change of columns

**Found by** an independent tester (a model).

**Symptom.** A transaction ran `CREATE TABLE copy (LIKE live)`, another session dropped a column of `live`, and the transaction filled the copy and
swapped it in. The dropped column was back, with the values of the next column. An added column was lost likewise. ded4da57 has this too.

**Cause.** `LIKE` recorded no read, so the definition that the fix of bug 2722 requires was that of the later `INSERT`.

**Fix.** `LIKE` records the source's definition and name as a query does. It does not record the version of the rows, which it does not read.

**Test.** Three cases each of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact` and `commitsBesideAnIndependentChange`.

**Cost.** A transaction that names a table in `LIKE`, and later truncates, drops or renames it, gives 40001 after a concurrent `ALTER TABLE` of it.
So does a later `UPDATE` or `DELETE` if another table has taken the name.
