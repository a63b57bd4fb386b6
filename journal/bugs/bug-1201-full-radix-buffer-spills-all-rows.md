# Bug 1201: a full radix buffer made an aggregate spill nearly all rows

**Symptom.** On `dense-40`, q12 and d03 took twice as long as any other query, and held all memory meanwhile.

**Cause.** The buffer grew until the pool refused it, and only then passed its rows to the hash table. The table's first
reservations were refused too, and a table that has begun to spill admits no more groups.

**Fix.** The planner omits the buffer if the rows need over 1.5 times the free memory. Rows in stored order get a partial
step instead. A buffer that overflows all the same is bit-packed before it is drained.

40 workers on 8 cores, with a quarter of `dense-40`'s rates. Spilled MB; the seconds are from single runs, in JVMs of unequal warmth.

| Version | q12 | d03 |
|---|---|---|
| Before | 1,288; 23.0 s | 720; 21.3 s |
| Bit-packing alone, and a table that may borrow its delay buffers' memory (not kept) | 505 | |
| No buffer | **172; 11.4 s** | 505; 13.7 s |
| **A partial step with a buffer of its own** (in the second row's build) | | **23; 11.6 s** |
| A partial step without one, which emits from 6,144 groups | | 166; 12.5 s |
| The same, emitting only a full table | | 313 |

Wrong guess: that a remote lookup keeps the order of its rows. It does only roughly, so a table left 88M to 97M rows for 32M groups.

**Tests.** `ScarceMemoryPlanTest` and `PartitionedInputTest.anOverflowingBufferLeavesMemoryForTheFallback`.
