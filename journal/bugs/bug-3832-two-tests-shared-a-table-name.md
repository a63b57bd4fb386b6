# Bug 3832: two tests used one table name on their shared cluster

**Found by** `./trivet test` on 8 cores, in which `TransactionTest.readsOwnWritesAndPublishesThemAtCommit` got "relation "staged" already exists".

**Cause.** `StagedInputsTest` leaves a table of that name, so the test failed if that class had run earlier in the same JVM.

**Fix.** `TransactionTest` uses a name that no other test has. Its assertions are the same.
