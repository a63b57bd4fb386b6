# Racks

**Problem.** On 240 workers, 6.7% of all pairs share a bucket, so the loss of any 20 workers destroyed some buckets.
Placement knew only hosts.

**Decision.** The host rule became a rule about failure domains. `Placement` stores the members' racks only if all have one
and there are several, so `Node.getFailureDomain` is the one place that chooses between rack and host. Homes, substitutes,
repair, compaction, mirrors and the lease use it. [docs/racks.md](../docs/racks.md) has the behavior.

| Option for a partly labeled cluster | Outcome |
|---|---|
| Each worker's domain is its rack, or else its host | Where many workers share a host, the first labeled one gets a copy of most buckets, and both copies can lie on one host. |
| Racks apply once all members have one | Chosen: a rolling restart changes the placement once. |

**Moves.** Each bucket whose homes share a rack needs one move. `PlacementTest` labels these clusters, in which one worker in five
is slow. Every worker keeps 16 buckets and 8 to 16 partners, and no two slow workers are paired.

| Workers | Racks | Lower bound | Moves |
|---|---|---|---|
| 24 | 12 | 7 | 8 |
| 60 | 7 | 58 | 60 |
| 240 | 12 | 144 | 145 |
| 240 | 3 | 583 | 587 |

**Witnesses.** Any two workers [recorded a commit](third-witness.md), so restarted coordinators had to hear from all workers
but one. With a rack down they would have refused every statement, and given it no substitutes. `Placement.isSingleFailure` now
defines both sides: coordinators need not hear from such a set, and it suffices neither for a record nor for the lease. One of
two racks is not such a set, because the other must then grant the lease alone. Nor is a rack with most workers, which is
a majority for the lease. Nor is a host, because existing clusters have commits that only one host recorded.

**Unchanged.** `FailureCounter` limits restarts for each process, and `LoadReplicas` replaces all failed replicas in each round,
so neither depends on the number of lost workers. `CrashCounter` [did](bugs/bug-1080-lost-rack-is-taken-for-a-crashing-query.md).

**Evidence.** One run on 24 worker processes, with data of `4b242d6e` that was then labeled with 12 racks. Four clients on the
surviving coordinators ran joins, `INSERT ... SELECT` and `COPY`. The leader's rack was killed and its directories deleted; after
the repair, another rack was frozen. None of 450 statements failed, and the table had exactly the rows of the 178 acknowledged loads.
