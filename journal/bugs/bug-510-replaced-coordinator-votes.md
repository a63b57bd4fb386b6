# Bug 510: a replaced coordinator resumed and voted

**Found by** the tester of the operator's tools (a model).

**Symptom.** A hung follower was replaced under its `node_id`, and later resumed. With a lagging follower it elected a
leader that lacked two commits, and a view returned its old row. Two replaced coordinators that resumed together left the
cluster at 55000.

**Cause.** The old process had passed `RestartGuard` long before its successor acknowledged entries in its name.

**Fix.** `CoordinatorFence` stores on every node which coordinator processes it has seen, and refuses the handshake of a
replaced one. That covers votes, confirmations and requests to workers alike. A lowest allowed incarnation would be
simpler, but would lock out a restart after the clock is set back.

**Cost.** Each node writes one small file for each start of a coordinator.

**Limits.** A node that did not restart accepts the old process for 6 s after its last connection, so that an accidental
duplicate does not oust the original. It also accepts whichever process it finds at the configured address.

**What remained.** Two replaced processes are a quorum, and served until a node had refused them. To them it looks like the
loss of the third coordinator, but also of all workers. [The third witness](../third-witness.md) uses that, and ends both limits above.

**Open.** Successors do not wait for the lease of their predecessors, so an isolated old pair answers for up to 12 s more. It accepts logins
without a lease. No fix was built: the [options](../third-witness.md#options) delay every restart, or lock out the operator.

**Test.** `ReplacedCoordinatorTest`. The expected failures are `LeaseOverlapTest` and `ReplacedPairTest.oldPairRefusesADroppedUser`.
