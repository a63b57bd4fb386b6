# Bug 284: the rewrite for a split filled the disks repeatedly

**Found by** a tester of resizing (a model), as another case of bugs 112 and 162.

**Symptom.** With 48 MB free and a load of 34 MB, the free space fell to 0 about every 30 s after `split_buckets()`.
A smaller load was never rewritten.

**Cause.** The leader's estimate covers only the new load. The worker staged rows for a whole file whatever its free
space, in ordinary merges too. The compactor always chose the largest load again.

**Fix.** The staged size depends on the compression ratio, so `LoadCompactor` counts it. Above 30% of the free space
and half of the staging memory, it discards the rows and goes on with half as many buckets. If one bucket is too
large, it fails with 53100 before the disk is full. The compactor then skips these sources for at least 30 s.

**Cost.** With little space, a merge writes more files and reads some rows again.

**Tests.** The two compaction tests of `LowFreeSpaceTest`, which fail with the fix disabled. The tester's script
passes. No test covers the compactor's delay.

**Ordinary merges.** On 259d100, the merge of eight loads of compressible text used all 78 MB of free space, and 174
writes failed in 60 s. With the fix, it commits without a failed write.
