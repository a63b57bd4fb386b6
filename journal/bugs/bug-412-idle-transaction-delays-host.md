# Bug 412: an idle transaction kept a host `catching_up`

**Found by** the tester of the storage fixes (a model).

**Symptom.** A transaction inserted one row while one of two hosts was down, and stayed idle. The host was not `ready`
until the commit.

**Cause.** `INSERT ... VALUES` leaves its load unsealed for further rows, and since the fix of bug 253 the host waits
for the seal.

**Fix.** Between messages, a session with such a load tests once a second whether a host waits for it, by the leader's
rule (`HostSeparation`). If so it seals the load, and later rows begin a new one. That covers a client that keeps inserting
too. The seal runs on a thread of its own, so the next statement can be canceled while it waits for it. That statement, or the
commit, gets the error of a failed seal.

**Cost.** One pass over the buckets each second for each such session, and one more load after a host's return.

**Tests.** `OpenLoadHostRestartTest.idleTransactionDelaysNoHost` and `commitFailsAfterTheSealOfAnIdleTransactionHasFailed`.
