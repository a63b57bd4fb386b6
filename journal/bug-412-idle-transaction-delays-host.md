# Bug 412: an idle transaction keeps a host `catching_up`

**Found by** the tester of the storage fixes (a model).

**Symptom.** A transaction inserted one row while one of two hosts was down, and stayed idle. The host was not `ready`
until the commit.

**Cause.** `INSERT ... VALUES` leaves its load unsealed for further rows, and since the fix of bug 253 the host waits
for the seal.

**Open.** The load would have to be sealed while its session is idle, which was not tried. The fix of bug 253 stays,
because a false `ready` is worse.

**Test.** `OpenLoadHostRestartTest.idleTransactionDelaysNoHost` is expected to fail.
