# Bug 2622: TRUNCATE removed a concurrent load after an AS OF query of an earlier table

**Symptom.** An `AS OF` query read a dropped table. A load into the present table of that name committed, and the
transaction's `TRUNCATE` removed it. An independent tester, which is a model, found it.

**Cause.** Only the dropped table counted as read.

**Fix.** The present table of the name counts as read too. If there is none, the read set records that the name is free, so
the transaction cannot truncate a table that another one then creates.

**Test.** `ConcurrentDefinitionTest.refusesTruncationAfterAQueryOfADroppedTableOfItsName`.

**Cost.** One lookup for each relation of a query.
