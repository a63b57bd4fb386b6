# Bug 473: a read-only transaction could become writable after a query

**Found by** the clients tester (a model), as a lead.

**Symptom.** `SET TRANSACTION READ WRITE` succeeded where PostgreSQL gives 25001.

**Cause.** Only a change of the isolation level was checked.

**Fix.** The same check covers this change.

**Test.** `SessionTest.transactionStaysReadOnlyAfterItsFirstQuery` fails without the fix.
