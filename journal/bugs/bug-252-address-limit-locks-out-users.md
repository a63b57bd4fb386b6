# Bug 252: retrying services locked other users out of their address

**Found by** the tester of the operator's fixes (a model).

**Symptom.** While 20 services retried outdated passwords, the superuser's first login from the same address got 53300.

**Cause.** The limit for each address, from the fix of bug 105, counted every failure.

**Fix.** It counts only a name's first failure in ten minutes. Later ones are limited by that name's own bucket.

**Test.** `LoginThrottleTest.servicesThatRetryOutdatedPasswordsLockOutNoOtherUser`. It fails without the fix.
