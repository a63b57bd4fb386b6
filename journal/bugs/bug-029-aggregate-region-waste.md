# Bug 29: a large aggregate ended large workers

**Found by** the size tester (a model).

**Symptom.** Both workers of 6 GB exited with `OutOfMemoryError` in a `GROUP BY` of 200M groups, before anything
spilled.

**Cause.** The pool charged an array's elements. In G1 an array of 2^k elements and a header takes a third of a region
in place of a quarter, a whole one in place of a half, and two in place of one. Also, `FinalAggregation` gave up the
reservation of its partition buffers while they still held rows, and `TopFilterOperator` did not reserve the copy that
its compaction makes.

**Fix.** `HeapFootprint` gives the heap that an array makes unusable, from the JVM's region size, and every builder and
accumulator charges that. The buffers stay charged until they are freed, and the copy is reserved. For what accounting
still misses, a reservation that grows past another megabyte asks `HeapGuard.hasRoom`, and the operator spills if the
heap is nearly full after a collection.

**Rejected.** Arrays of slightly under 2^k elements. Slot tables need a power of two, and an array of just under half a
region still wastes the other half whenever a small object precedes it.

**Cost.** On workers with G1, which is from about 1.4 GB, an aggregate or sort spills earlier: at worst at half as many
groups.

**Test.** `WorkerHeapLimitTest.aggregateSpillsIntegerGroups`, whose worker exits without the fix, and
`HeapFootprintTest`.
