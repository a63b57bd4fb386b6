# Bug 200: a leader that was cut off only from the workers kept leading

**Found by** a tester (a model), as a lead from reading the code.

**Cause.** Raft sees only the coordinators, and only the leader repairs, merges and collects.

**Fix.** `LeaderIsolationMonitor` has the leader resign after about 12 s in which it reaches at most half of the workers
while another coordinator reaches more than half. That costs one election.

**Test.** `CoordinatorStateTest.leaderThatReachesNoWorkerIsReplaced`.
