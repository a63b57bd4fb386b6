# Bug 41: `trivet load` exhausted its heap

**Found by** the size tester (a model) and the acceptance checks.

**Symptom.** Loads failed with 240 workers, and with 4 KB texts on 16 threads.

**Cause.** The whole heap was divided by an estimate without each worker's messages, and with 2.5 copies of a buffer
that could have four.

**Fix.** `WriterBudget` and the estimate come from a3b67e70: 80% of the heap, three copies of the buffer, and three
messages for each worker. `RowPermuter` copies only the used bytes. `ParquetMemory` adds pages, dictionaries and
read-ahead. The cost is fewer threads in the default heap; it was not timed.

**Test.** `LoadMemoryTest.usesOnlyAsManyThreadsAsTheHeapHoldsBuffersFor` fails without the fix. Its first two versions
did not, because their buffer never doubled past 64 MB. Both scripts pass, that with 240 workers in 5 of 5 loads.
