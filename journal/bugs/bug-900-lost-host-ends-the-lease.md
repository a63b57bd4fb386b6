# Bug 900: the loss of one host ends the lease

**Symptom.** Four workers and three coordinators run on three hosts. The host with two workers fails. Every row has a copy on the
others, but statements give 57P03. `4b242d6e` answered. No release has the bug.

**Cause.** The [lease](../third-witness.md) needed all coordinators or most workers. One host can hold a coordinator and half of the workers.

**Fix.** All workers outside one host also grant the lease, if they are at least two. The lease's safety does not rest on two
majorities overlapping. Two successors serve only after all workers but one have connected to them, and a worker refuses an old
process from then on. So any two workers include one that refuses. Successors do not wait for workers with
substitutes, so those do not count towards the two. After `declare-gone` that no longer holds, but it did not hold
for a majority either: the operator has stated that those workers do not run.

| Option | Outcome |
|---|---|
| A tie-break at exactly half, by the first worker | The loss of that worker's host still fails. |
| Any two workers | Safe by the same argument, but a mistaken `declare-gone` of two workers would then leave the old pair a lease. |
| All workers outside one host | Chosen: it covers the loss of a machine and no more. |

**Limit.** With one worker left, as in a cluster of two, the statement is still refused. That worker may be the one that the
successors did not wait for.

**Test.** `CoordinatorLeaseTest.workersOutsideOneHostKeepTheLease`.
