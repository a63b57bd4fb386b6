# Bug 69: an autocommit `TRUNCATE a, b` conflicted with loads

**Found by** the storage tester (a model).

**Symptom.** 96 of 300 runs got 40001 beside inserts.

**Cause.** The row preconditions were dropped only at the commit, but staging the second change already checked them.

**Fix.** They are left out for as long as the transaction is a single statement outside a block.

**Test.** `TransactionConflictTest.stagesSeveralTruncationsOfOneStatementBesideALoad` fails without the fix. The script
passes.
