# Bug 4250: concurrent MERGE statements stored one primary key several times

**Symptom.** Four sessions merged the same 20 keys into a table with a primary key. It then had 80 rows and a wrong sum, and no statement reported that.

**Cause.** Keys were only recorded. Each statement found no match in its snapshot and inserted, and inserts never conflicted.

**Fix.** [Keys are enforced](../enforced-keys.md), also between concurrent transactions.

**Test.** `ConcurrentKeyTest.concurrentMergesOfTheSameKeysCountEachAcknowledgedStatement`.
