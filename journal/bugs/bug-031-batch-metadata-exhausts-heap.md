# Bug 31: the descriptions of spilled batches exhausted the heap

**Found by** the size tester (a model).

**Symptom.** A `CREATE TABLE AS` of 25 million rows into 512 buckets ended 48 MB workers.

**Cause.** Each batch kept about 165 bytes of objects until the seal, also after its spill, and was charged 16.

**Fix.** `SpillIndex` writes the descriptions of 16 or more spilled batches to the spill file as one checksummed block,
and those of 16 blocks likewise. A seal reads them back for one bucket at a time, in the same order as before. A resident
batch is charged 160 bytes.

**Cost.** A seal makes one more small read for each block, and spills of small batches start earlier.

**Test.** `BoundedMemoryTest.spilledBatchesLeaveTheHeapAndReturnInOrder`.
