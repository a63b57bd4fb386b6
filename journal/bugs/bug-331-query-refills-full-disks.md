# Bug 331: a query filled the disks twelve times

**Found by** a tester (a model), by reading.

**Symptom.** With an injected full disk on both of two workers, a query that spills ran twelve times before it failed with 53100.
A query that fills the disks itself would take the space from loads in each run; a real full disk was not tried.

**Cause.** A query avoids a full worker, but takes it back if it cannot run without it. Only the limit of twelve disk errors ended that cycle.

**Fix.** A query is not run a third time on the same worker processes if two runs on them found a disk full, with no other kind of failure
since. The second run is for a disk that another statement had filled. One full worker is avoided as before.

**Cost.** A query has fewer runs in which to outlast a brief shortage of space on workers that it needs.

**Test.** `TemporaryDiskTest.queryAvoidsOneFullWorkerAndRunsOnlyTwiceOnEachSetOfFullWorkers` counts four runs, and twelve without the fix.
On two, three and four worker processes, with one worker's file system full or within 3 MB of it, all 81 joins, aggregations, sorts and writes succeeded, after 41 restarts.
