# Bug 56: repair ignored the loads of open snapshots and transactions

**Found by** the history tester (a model).

**Symptom.** A worker returned empty and became `ready`. Stopping one other worker then failed a long query and an open
transaction's commit with XX001.

**Cause.** Repair covered only the loads of the current catalog.

**Fix.** Each coordinator's reply to the leader's poll lists the loads of its older snapshots and its sealed,
uncommitted loads, with their replica maps (`PinnedLoads`). The leader restores their missing copies in place, and a
worker that lacks one is `catching_up`. The poll now precedes the inventory, or a load that was sealed in between would
seem to be missing.

**Later.** At first, a load that only a snapshot still had got no substitute for a worker that stayed away. The fix of
[bug 285](bug-285-open-snapshot-kept-one-copy.md) ended that limit, and has its test.

**Cost.** A larger reply to the poll. A frozen coordinator delays a round's copies by 2 s, where it delayed the next
round before.

**Test.** `ReplicaSafetyTest.emptyWorkerIsReadyOnlyWithTheLoadsOfOpenSnapshotsAndTransactions`.
