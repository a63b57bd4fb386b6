# Bug 110: a restarted query avoids the only intact copy of a section

**Found by** the review of a3b67e70 (a model), from the names of its new tests.

It does not happen at 259d100. `DistributedQuery.handleQueryError` there already gives avoided workers another chance after XX001, and
`QueryRecoveryTest.avoidedWorkerSuppliesTheIntactCopyOfACorruptSection` has tested that since ef1181f5. a3b67e70 only renamed the test;
that branch of its `DistributedQuery` is the same.
