# A third witness for commits and for coordinators

**Problem.** A Raft quorum is two disks and two processes. They can be rolled back together
([bug 301](bugs/bug-301-unrecorded-definition.md)), or be replaced and resume together ([bug 510](bugs/bug-510-replaced-coordinator-votes.md)).
The fence inferred a replacement from 6 s without a connection, and reversed it for whichever process a dial reached. Bugs 563 and 581
each added a rule to that, and [bug 720](bugs/bug-720-redial-uses-stale-address.md) stayed open.

## Design

| Class | Rule | Deleted |
|---|---|---|
| `CommitWitnesses` | A commit is acknowledged once two workers or all coordinators have its version. Otherwise it gives 08007. | Success with fewer records, or after a cancellation |
| `CoordinatorLease` | A snapshot is used only with grants of the last 12 s from all coordinators, most workers, or [all outside one host](bugs/bug-900-lost-host-ends-the-lease.md). | |
| `CoordinatorFence` | A process is refused as soon as another has connected with its node id, whichever side dials. A separate connection asks the configured address. A newer process there replaces the older ones permanently, and all nodes are told. | The 6 s timer, the exemption of a dialed process, the disconnect and redial, the count of missed dials, and the rejection of dialers during a redial |

The rule for commits covers loads too. Before, a load whose holders failed just after the commit was acknowledged with no record.

**Why the two kinds of lease exclude each other.** All coordinators and most workers have no node in common. But two new processes
are no verified quorum, so they serve only after all workers but one have been compared with their catalog
([bug 84](bugs/bug-084-rolled-back-catalog-answers.md)). The same connections tell those workers of the replacement. That message is not
awaited, so old processes that never stopped running can keep a lease for about one more heartbeat. The manual excludes that case.

## Options

| Option | Outcome |
|---|---|
| A lease of 6 s, the failure timeout | An idle worker's echo is up to 10 s old, so the first query after an idle period would ping every worker. The lease is two idle intervals and a third of the failure timeout. |
| A timeout on the wait for a lease | It would fail statements on saturated hosts. The wait ends only when the pings end, which the failure detectors decide. |
| A node withholds grants from a new process until its predecessor's have expired | Every restart would cost up to 12 s. [Only replacements wait](bugs/bug-510-replaced-coordinator-votes.md). |
| The check in `openSnapshot` | Logins, `system.nodes` and `retire_workers` would fail too, and an operator needs them to regain the lease. It runs with the check for a rollback. So an isolated old pair still accepts superusers' logins and resizes its own catalog. |
| Any newer process that connects replaces the older ones permanently | An accidental duplicate would end the original. |
| Workers with substitutes do not count | The first version. A pair that reaches exactly half of the workers could name substitutes for the rest, and so regain its lease. |

Only the last option was built. The others were rejected by reasoning.

**What the evidence cannot decide.** A coordinator that runs alone is all coordinators. After a rollback of its disk, DDL that no
worker recorded leaves every file as if it had never been sent. Refusing that DDL would block `DROP TABLE` on full disks. The expected
failure of bug 301 had one coordinator, although the bug is about two of three, so two tests with three replace it. The mark for a
single record stays, because it reveals such a rollback if one worker ran.

If every node's name server is out of date, no node finds the replacement at the configured address, and it is treated as a duplicate.
The old process is admitted again, but abstains until it has the others' log positions, so no commit is lost.

**Cost.** With one coordinator and half of the workers down, no table can be read; with two workers, that is one node of each kind.
A duplicate that connects even briefly makes the original abstain until both others have answered. Before, an original that
returned within 6 s voted without the duplicate's entries.

**Tests.** Seven cases of `ReplacedCoordinatorTest` and `CoordinatorRollbackTest` fail without the change.
`duplicateCannotConnectWhileTheConfiguredAddressIsDialed` was deleted with the redial. `CoordinatorLeaseTest` drives 1,000 workers'
heartbeats on an injected clock, and replies that take five times the lease.

On real processes, upgraded from 4b242d6e, two coordinators were stopped, replaced at other addresses and resumed, while one worker
kept their old addresses. In three runs the old pair answered nothing, and the others gave the new definition of a view. In one run
with a duplicate, none of 184 queries on the original failed, and the longest took 6 s at a load average of up to 200 on 32 cores.
