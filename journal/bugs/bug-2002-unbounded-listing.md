# Bug 2002: an export to a large prefix ended the coordinator

**Found by.** Independent testers, which are models.

**Symptom.** A prefix with 3 million keys exhausted the heap, instead of giving 58P02.

**Cause.** The listing kept every page, although one name decides.

**Fix.** Pages are fetched lazily, and `ObjectStore.listObjects` takes a filter and a count, for directories too. The listing of manifests
keeps only their names.

**Test.** `S3FaultTest.exportReadsOnePageOfAnOccupiedPrefix`.

**Cost.** None.
