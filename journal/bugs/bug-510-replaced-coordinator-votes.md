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

**Superusers and open sessions.** The old pair still admitted a superuser whom the successors had dropped, and a dropped user's open session still read
the views of nodes, sessions and queries. The pair receives the same messages as one whose other nodes have all failed, where the operator needs a session to retire workers.
So the catalog cannot tell the two users apart, but access to the machine can. `LoginGuard` requires the lease for each login, statement and fetch, unless
`trivet allow-login` has left an exemption for that user in the data directory. That repair costs one more command. Admitting only the configured `admin_user` was
rejected, because its old password would stay valid.

**Open.** No local evidence reveals a pause in which all of a machine's clocks stop (`PausedClockLeaseTest` is the expected failure). Only a new round trip for each statement would,
which with one coordinator down goes to most workers. That was not built. A return to old directories was [bug 3400](bug-3400-returning-coordinators-skip-the-lease-wait.md).

**Test.** `ReplacedCoordinatorTest`, `ReplacedPairTest`, `CoordinatorLeaseTest.suspensionEndsTheLease` and
`WebQuorumTest.coordinatorWithoutALeaseIsNotReady`. `ReplacedPairTest.successorsCommitOnlyAfterTheLeaseOfTheOldPair` replaces the expected failure
`LeaseOverlapTest`, which built two leases without a catalog. `oldPairRefusesADroppedUser` had the expected failure for a superuser.
`oldPairRefusesTheOpenSessionOfADroppedUser` and `allowedSuperuserRegainsTheLeaseByRetiringWorkers` cover the rest.
