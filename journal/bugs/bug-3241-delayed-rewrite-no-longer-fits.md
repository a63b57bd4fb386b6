# Bug 3241: a rewrite that waits for the retention may no longer fit

**Found by** an independent tester (a model). The fix of [bug 2790](bug-2790-merge-displaces-undo-data.md) causes it.

**Symptom.** The disks are 65% full, and one load takes 40% of them. A `DELETE` removes 40% of its rows. Other loads then use the free space, and fail with 53100
while the deleted rows take 16% of the disks. Even a retention of 0 frees nothing.

**Cause.** The rewrite waits until its source is not retained, or less than 20% is free. A rewrite may take 80% of the free space, so by then one of over 16% of the capacity does not fit.

**Fix.** Since [nothing is released early](../retained-space.md), the rewrite no longer waits for the retention. Its source stays until the deleted rows
expire or an operator releases them, and that frees their space. While a rewrite could cause a release, these options were examined by reading:

| Option | Why it was not built |
|---|---|
| Reserve the rewrite's space against other loads | In the symptom's case, loads would be refused from 70% full until the retention ends. They now fail only on full disks. |
| Start the rewrite just before it no longer fits | Its source stays for the deleted rows, so 6% is free afterwards, and they are released for the rewrite. |
| Let it take all free space | That raises the limit only from 16% to 20% of the capacity, and fails concurrent loads. |
| Rewrite some buckets at a time | Only this keeps both the undo data and the loads, so it is left to try. A load would lose buckets under the same id, but leases, the append log and the history name whole loads, and the catalog counts stored and deleted rows only per load. |

**Test.** `RewriteSpaceTest.rewriteDoesNotWaitForTheRetention` replaces the expected failure.

**Limit.** A load whose live rows exceed 80% of the free space at the `DELETE` is still not rewritten. `system.placement_warnings` now says so.
