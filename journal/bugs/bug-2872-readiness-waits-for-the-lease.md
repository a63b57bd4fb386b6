# Bug 2872: `/ready` and logins wait for silent nodes

**Found by** an independent tester (a model). The fix of [bug 510](bug-510-replaced-coordinator-votes.md) caused it.

**Symptom.** With one coordinator and two of three workers paused, `/ready` gave 503 only after 63 s. An ordinary user's login is closed after 30 s without a message.

**Cause.** Both check the lease, whose wait ends only when the pings do.

**Fix.** `/ready` gives 503 after 4 s, like `/metrics`. A login that still waits for other nodes after 28 s gets 57P03, before its connection is closed.

**Test.** `WebQuorumTest.readinessIsAnsweredWhileTheLeaseAwaitsSilentNodes` and `LoginTimeoutTest`.

**Cost.** A coordinator whose quorum takes over 4 s to answer is not ready.
