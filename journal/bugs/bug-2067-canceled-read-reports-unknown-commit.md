# Bug 2067: a canceled read of the past reports an unknown commit

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** A `SELECT` with `FOR SYSTEM_TIME AS OF` that reaches its timeout gives 08007.

**Cause.** It commits an empty entry to fix the time, and passed on that entry's error.

**Fix.** It uses `Transactions.reserveId`, which translates the errors of an entry that no client can see.

**Test.** `UndoTest.canceledReadOfThePastIsNoUnknownCommit`.

**Cost.** None.
