# Bug 162: the merge of a skewed table filled two disks

**Found by** the tester of the storage fixes (a model), as another case of bug 112.

**Symptom.** With 95% of the rows in one bucket, a merge used all free space of two workers, failed and was repeated.

**Cause.** The estimate gave every bucket the mean size of a section.

**Fix.** The inventory has each load's bytes on that worker. The estimate is at least their live part.

**Cost.** One more number for each load in an inventory.

**Test.** `MergeSpaceTest.aWorkerWithALargeBucketNeedsMoreThanTheMean`.
