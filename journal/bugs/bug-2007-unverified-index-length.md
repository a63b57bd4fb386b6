# Bug 2007: a corrupt length in a backup file ended a worker

**Found by.** Independent testers, which are models.

**Symptom.** With one flipped bit in a header, a restore read the whole section into the heap.

**Cause.** `SectionObject.readObject` read the index by an unverified length.

**Fix.** An index over 256 KiB is first verified in pieces.

**Test.** `S3FaultTest.corruptIndexLengthIsNotAllocated`.

**Cost.** Such an index is read twice.
