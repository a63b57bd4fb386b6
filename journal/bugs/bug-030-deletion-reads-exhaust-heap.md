# Bug 30: reads of deleted rows exhausted workers' heaps

**Found by** the storage tester (a model).

**Symptom.** After 130 `DELETE`s, compaction ended every 48 MB worker, and again after a restart. After 7, a query with
200 scans ended default ones.

**Cause.** Each scan read all small deletion sections at once, and retained them for as long as it existed.

**Fix.** One `SharedDeletions` serves the whole worker. It retains at most half of the read-ahead budget, up to 64 MB,
and evicts the least recently used. A semaphore admits one read for every 256 KB of that budget. The compactor merges
deletion loads before it rewrites rows.

**Cost.** A scan whose deletions exceed the budget reads some again. Reads of small deletion loads are no longer certain
to be queued before those of their rows. Neither was timed.

**Test.** `BoundedMemoryTest.aScanRetainsItsDeletionReadsOnlyWithinABudget`.
