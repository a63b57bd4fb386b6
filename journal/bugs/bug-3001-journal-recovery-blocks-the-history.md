# Bug 3001: the journal's recovery stopped a coordinator's history

**Found by** an independent tester (a model), in the fix of bug 2760. No release has the bug.

**Symptom.** A coordinator restarted after a crash while the first superuser was at its `trivet.max_running_queries`. It stored no row of the history until that user's query ended.

**Cause.** The query for already stored entries ran with that user's limits, on the only thread that writes batches.

**Fix.** The query has no role's limits. It can still wait for memory or a worker, so it also has its own thread. One batch waits up to 3 s for it,
and the later ones do not.

**Test.** `AuditDurabilityTest.waitingRecoveryDelaysNoOtherRow` and `recoveryQueryHasNoRoleLimits`.

**Cost.** None.
