# Bug 2061: a transaction that undropped a table had no conflict check

**Symptom.** Another session undropped the table, altered or loaded it, and dropped it again. The first transaction
committed, with values in the wrong columns or duplicate rows. An independent tester, which is a model, found it.

**Cause.** The read set took the table for one that the transaction had created, and `UNDROP` restored whichever drop was
retained.

**Fix.** The precondition `SameDrop` requires the drop that the statement saw. A table cannot change while it stays dropped,
so nothing else needs a check.

**Test.** `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** A new precondition in catalog format 7.
