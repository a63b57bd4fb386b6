# Bug 1121: a leader without a lease restores its own

**Symptom.** Two racks have two workers each, and `worker-0` has substitutes. Two coordinators lose the third one and the other rack.
When `worker-0` returns, they commit again. Successors in the other rack would serve too: they do not wait for `worker-0`, and
`worker-1` is a single failure. A model-labelled review of [bug 900](bug-900-lost-host-ends-the-lease.md) found it. No release has the bug.

**Cause.** The lease does not count workers with substitutes among the two outside a failure domain. But maintenance needs no
lease, so the leader ended the substitution, and the worker then counted.

**Fix.** A leader without a lease ends no substitution. It still repairs, and still replaces absent workers.

**The same fault in the majority rule.** A majority of the workers granted the lease even if it consisted of workers with substitutes
and a single failure, which can be a whole rack. Two replaced processes that reached exactly such a majority would serve beside their
successors. Now one condition covers both kinds of set: its workers without substitutes must be more than a single failure.

**Cost.** A cluster of three workers stays without a lease if one with substitutes returns while another and a coordinator are down.
That state is the same as the unsafe one, as seen by the two coordinators. It had no lease before the return either, and ends
when either node starts or the coordinator is replaced.

**Tests.** `RackTest.workerThatHadSubstitutesRestoresNoLease`, and
`CoordinatorLeaseTest.majorityThatSuccessorsDoNotAwaitGrantsNoLease`, whose three cases fail without the second fix.
