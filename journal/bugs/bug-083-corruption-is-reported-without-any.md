# Bug 83: XX001 was reported without corruption

**Found by** the history tester (a model).

**Symptom.** A query on an expired lease got XX001. So did one on a section with one empty and one stopped replica, and
that error named only the empty one.

**Cause.** A scan reports XX001 if no replica has a section, and it is told only of the replicas that are up.

**Fix.** A worker remembers its last 16,384 deletions, and answers a read of such a section with 72000, "snapshot too
old". The coordinator turns a scan's XX001 into 58000 if that section has a replica which the query could not use, and
names it. Workers forget their deletions when they restart, so the coordinator also gives 72000 if every replica lacks a
section of a load that the catalog no longer has.

**Cost.** About 0.5 MB on a worker, and up to about 5 MB after as many moves of loads with 1,920 buckets.

**Tests.** `StorageAvailabilityTest.snapshotWhoseLeaseHasExpiredIsReportedAsTooOld`,
`emptyReplicaWithStoppedPartnerIsReportedAsUnavailable`, and
`PinnedLoadsTest.expiredSnapshotIsReportedAsTooOldAfterBothWorkersRestart`.

**Does 72000 hide a real loss?** If both disks of a load that only a snapshot still reads are emptied, that snapshot gets 72000
too, with a message that names the table and both workers. No table has those files any more, so a retry is the right
response. The loss of a table's current rows still gives XX001
(`PinnedLoadsTest.lossOfBothReplicasIsAnOldSnapshotOnlyForRowsThatNoTableHas`).
