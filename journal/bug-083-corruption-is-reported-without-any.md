# Bug 83: XX001 was reported without corruption

**Found by** the history tester (a model).

**Symptom.** A query on an expired lease got XX001. So did one on a section with one empty and one stopped replica, and
that error named only the empty one.

**Cause.** A scan reports XX001 if no replica has a section, and it is told only of the replicas that are up.

**Fix.** A worker remembers its last 16,384 deletions, and answers a read of such a section with 72000, "snapshot too
old". The coordinator turns a scan's XX001 into 58000 if that section has a replica which the query could not use, and
names it. After a restart of both workers, or more deletions than that, an expired lease still gives XX001.

**Cost.** About 0.5 MB on a worker, and up to about 5 MB after as many moves of loads with 1,920 buckets.

**Tests.** `StorageAvailabilityTest.snapshotWhoseLeaseHasExpiredIsReportedAsTooOld` and
`emptyReplicaWithStoppedPartnerIsReportedAsUnavailable`.
