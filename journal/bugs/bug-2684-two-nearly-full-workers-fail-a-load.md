# Bug 2684: two nearly full workers fail a load (open)

**Found by** an independent tester, which is a model. ded4da57 has it too; the fix of bug 2443 does not cover it.

**Symptom.** Two of five workers had 2 MiB free, and the others were almost empty. A load of 600,000 rows failed with 53100, and
sometimes so did its immediate retry. With free space but no free inode, the first load of any size failed. No data is lost.

**Cause.** `DiskSet.hasWritableDisk` needs only 1 MiB, whatever the load's size. If both replicas of a bucket fail their seal, a
substitute has no source, and the statement is not restarted. The coordinator avoids the two workers only after their next
writability check and heartbeat, although it has received their errors.

**Fix.** None was attempted: it changes the write path, and no time was left to test that. The coordinator could avoid a worker as
soon as its seal fails, and restart the statement as it does after a worker's loss. A `COPY` from the client cannot be restarted.

**Workaround.** Retry the load after a few seconds. A worker avoids a disk for only 30 s after a failed write, so also free space.

**Test.** `WriteAvailabilityTest.loadOutlastsTwoWorkersThatFillUp`, an expected failure. It does not cover the retry's race.
