# Bug 400: a frozen coordinator blocked other loads for a minute

**Found by** the tester of the recovery fixes (a model).

**Symptom.** While a follower with 30 large `COPY`s was frozen, a small `INSERT` through the leader took up to 67 s.

**Cause.** Each queued request of the frozen node got its own permit of 10 s. Since the second fix of bug 32, ordinary
messages wait in that queue.

**Fix.** When a permit expires, the queued requests of its node get none, and their writers must ask again.

**Test.** `BoundedMemoryTest.queuedRequestsOfANodeThatLetsAPermitExpireGetNoPermit` fails with the fix disabled.
