# Bug 99: both copies of a bucket lay on one host

**Found by** the bulk load tester (a model).

**Symptom.** With 4 workers on 3 hosts, the loss of one host lost a table.

**Cause.** The greedy assignment ranked an even spread above different hosts. So did the moves of a resize.

**Fix.** With more than one host, `HomeAssigner` separates every pair that shares one, and then evens out the counts
only by moves that keep the hosts apart. `Placement.chooseReplicas` no longer accepts two preferred workers of one host
while another host can take a copy. The leader commits a corrected placement if the stored one has such a pair, or if a
worker's host has changed; repair then moves the data.

The substitutes that the entry `ReplaceNodes` computes are unchanged, because stored logs are replayed through that
code. They already preferred another host.

**Cost.** If one host has more than half of the workers, the others hold more buckets each: with workers on two hosts,
each host stores one copy of everything. An existing cluster moves its affected buckets once.

**Tests.** `PlacementTest.noBucketDependsOnOneHostAtAnyWorkerCount` and `aWorkerOfAnotherHostDisplacesAPreferredOne`;
`ReplicaSafetyTest.placementFollowsTheHostsOfTheWorkers`.
