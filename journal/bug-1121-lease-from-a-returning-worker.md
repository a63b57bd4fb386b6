# Bug 1121: a leader without a lease restores its own

**Symptom.** Two racks have two workers each, and `worker-0` has substitutes. Two coordinators lose the third one and the other rack.
When `worker-0` returns, they commit again. Successors in the other rack would serve too: they do not wait for `worker-0`, and
`worker-1` is a single failure. A model-labelled review of [bug 900](bug-900-lost-host-ends-the-lease.md) found it. No release has the bug.

**Cause.** The lease does not count workers with substitutes among the two outside a failure domain. But maintenance needs no
lease, so the leader ended the substitution, and the worker then counted.

**Fix.** A leader without a lease ends no substitution. It still repairs, and still replaces absent workers.

**Limit.** A majority of the workers grants the lease even if it consists of workers with substitutes and a single failure, which can
be a whole rack. Two replaced processes that still run, and reach exactly such a majority, serve beside their successors. Excluding it
would stop a cluster of three workers in which one returns while another and a coordinator are down. This follows from the code, and
has no test.

**Test.** `RackTest.workerThatHadSubstitutesRestoresNoLease`.
