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

**The rest of the lease.** An isolated old pair still answered for up to 12 s, and longer on a suspended machine. It accepted logins without a lease.

- `RollbackGuard` waits for one lease after the workers have connected, if a quorum of earlier processes may still run. Waiting after every
  start had been [rejected](../third-witness.md#options). `PredecessorRecord` spares a restart: a process that holds its predecessor's
  file lock, under the same boot id, knows that it has stopped. A new cluster has no predecessor.
- `CoordinatorLease` drops all grants when the time of day gains on the monotonic clock.
- A login of a user other than a superuser, by SQL or on the web port, has the check of a scan. So has `/ready`, which was 200 without a lease.

**Cost.** SQL resumes 13 s later after two coordinators were replaced, restored or rebooted together, and at the first start after the upgrade.
Ordinary users cannot log in while tables cannot be read for lack of a lease or of a complete catalog.

**Open.** The old pair admits a superuser whom the successors have dropped, to the views of nodes and sessions. It receives the same
messages as a pair whose other nodes have all failed, where the operator needs that session to retire workers. So it admits both or neither.
No local evidence reveals a pause in which all of a machine's clocks stop, either. The wait is also skipped if two coordinators
return to their old directories, on machines that have kept running, while their replacements run.

**Test.** `ReplacedCoordinatorTest`, `ReplacedPairTest`, `CoordinatorLeaseTest.suspensionEndsTheLease` and
`WebQuorumTest.coordinatorWithoutALeaseIsNotReady`. `ReplacedPairTest.successorsCommitOnlyAfterTheLeaseOfTheOldPair` replaces the expected failure
`LeaseOverlapTest`, which built two leases without a catalog. `oldPairRefusesADroppedUser` has the expected failure for a superuser.
