# Bug 2790: a merge releases the undo data

**Found by** a model, while fixing [bug 2560](bug-2560-substitutes-displace-undo-data.md). It showed on real processes, without a fault.

**Symptom.** The disks are three quarters full. A merge, a bucket split or a rewrite without deleted rows takes them to over 80% for a few seconds.
Any commit in that time starts a round, which releases a dropped table.

**Cause.** A merge could take half of the free space, and a split or rewrite 80%. `ReleasePlan` counted the output beside its sources.

**Fix.** A merge now yields to retained data at each step.

| Step | Rule |
|---|---|
| Before it starts | `MergeSpace` leaves 15% free on each worker that stores a retained file. A source with retained deletions outlasts the merge, so that merge leaves 22%, unless the worker is already under 20% and needs the space of those rows. |
| While it runs | Its staged rows and unfinished file count as free, like a worker's rewrite of a file. Its finished files do down to 12.5% of really free space. Below that, as after a `DROP TABLE` or a load, `ReleasePlan` aborts the merge if that keeps any retained data. |
| After its commit | Replaced loads that snapshots still read count as free down to 12.5%. |

A split that waits is listed in `system.placement_warnings` and `cluster status`, with the worker and the bytes. The leader logs each wait once.

Splitting a load in several commits was rejected without a trial: row positions, deletions and the past all refer to whole loads.
Letting a split take 80% and never releasing for it was rejected too, because loads would then fail beside retained data.

**Test.** `RewriteSpaceTest` has a waiting split, a drop during a split, and a retained source. `ReleasePlanTest` has the limits. Two of its cases
expected a release for a merge or rewrite on a nearly full disk; they now expect none, and the abort.

**Cost.** On such disks a split or rewrite waits for the retention, or for ever if rows are removed every day, until the operator frees space or lowers
`trivet.retention`. Moves do not wait for it. An aborted merge is repeated. Merges of tiny loads never wait.

**Limit.** A statement that keeps replaced files open uses space like a load, and can cause a release below 12.5%.
