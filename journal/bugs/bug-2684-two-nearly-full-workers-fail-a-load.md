# Bug 2684: two nearly full workers failed a load

**Found by** an independent tester, which is a model. ded4da57 has it too; the fix of bug 2443 did not cover it.

**Symptom.** Two of five workers had 2 MiB free, and the others were almost empty. A load of 600,000 rows failed with 53100, and
sometimes so did its immediate retry. With free space but no free inode, the first load of any size failed. No data was lost.

**Cause.** A worker is avoided only after it has less than 1 MiB or has failed a write. If both replicas of a bucket then failed a spill or their
seal, a substitute had no sealed section to copy.

**Fix.** A full worker keeps the batches that it has staged. The writers send the others to another worker, and one with space seals the
union, as for [bug 2317](bug-2317-rolling-restart-fails-a-load.md). This needs no restart of the statement, so it covers `COPY`.

**Test.** `WriteAvailabilityTest.loadOutlastsTwoWorkersThatFillUp` and `InterruptedReplicasTest.copyOutlastsTwoWorkersThatFillUp`.

**Cost.** A load that fits nowhere tries more workers before it fails with 53100.
