# Bug 2212: repair waits for the memory of a query

**Found by** an independent tester, which is a model. It is the part of known issue K10 about repair.

**Symptom.** After a worker's loss, one long query that held 90% of another worker's memory stopped all copies to it. Sections kept one copy.

**Cause.** `SectionCopier` waited for the memory pool without a bound, and only a client's load preempted a query. A copy could also
queue behind a compaction that held the shared write memory while it waited for the pool.

**Fix.** Copies have their own write limit. If the pool is full, `CopyMemory` admits one file at a time from the heap's margin. Preemption was
rejected: the query's windows cannot spill, so its restart would need the same memory, and fail with 53200 beside the copy.

**Test.** `CopyMemoryTest`. Its first version ran the long query itself, whose CPU time and allocations probably delayed the other tests of its JVM.

**Cost.** A worker can exceed `memory_bytes` by about 1/15; its heap is at least 15% and 100 MB larger. Compaction still waits, and so does a load
beside many small queries ([bug 2310](bug-2310-compaction-waits-for-memory-of-query.md)).
