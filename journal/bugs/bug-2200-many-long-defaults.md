# Bug 2200: CREATE TABLE with many long defaults ended its coordinator

**Found by** an independent tester (a model).

**Symptom.** A table with 420 defaults of 16,000 characters gave `OutOfMemoryError`.

**Cause.** Each default or key staged a change with the whole definition, so the entry was quadratic in the column count.
The entry was serialized and decoded before its size was compared with the limit.

**Fix.** `TableAlteration` stages consecutive redefinitions as one. `StoredFormat.encode` counts the bytes before it allocates
them, so any other oversized entry gets 54000.

**Tests.** `CatalogLimitTest.entryOfManyLongDefaultsHasEachOnce` and `LargeSnapshotTest.oversizedEntryIsRefusedBeforeItIsAllocated`.

**Cost.** None.
