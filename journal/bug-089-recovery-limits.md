# Bug 89: 53200 after a resumption, and failure after 12 restarts

**Found by** the review of the journal (a model). Both were documented limits.

**Symptom and cause.** A worker that takes a lost worker's whole task needs more memory than was planned, and could fail the
query with 53200. And a query failed after 12 restarts, whatever their causes, so a rolling restart of 12 workers ended it.

**Fix.** After such a 53200 the query is planned again for the remaining workers, with one task on each, and starts over.
Lost connections and shutdowns are counted for each worker process. Disk errors still have one count, since the query itself may fill every disk.

**What remains.** A query fails once one process has ended 12 of its runs. Packet loss that breaks a connection in every
run therefore still fails it; without a limit it would only wait for its timeout. Real packet loss was not tried.

**Cost.** The committed outputs are discarded in the first case. A fault that affects all workers takes more restarts to end a query.

**Test.** `QueryRestartTest.queryIsPlannedAgainIfASurvivorLacksTheMemoryForTwoTasks` and `onlyRepeatedFailuresOfOneProcessEndAQuery`,
both with injected errors. `queryOutlastsThirtyBrokenConnections` is an expected failure for what remains.
