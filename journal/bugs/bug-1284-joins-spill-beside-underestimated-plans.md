# Bug 1284: joins spill beside a query that exceeds its planned memory

**Open for tables over 512 KiB.** It costs time, and no answer.

**Symptom.** Admission adds up planned memory, and queries take more. On [10 workers of `dense-40`](../replica-shares.md#gain):

| Query | Planned, used MB | Beside it | Effect |
|---|---|---|---|
| q12 | 36, 42 | d01, whose tables of 1 to 26 kB spilled | d01 wrote 73 MB, and took 12.3 s in place of 0.7 s. |
| Not identified; d16 and d22 were in that traffic | 12, 18 and 7, 12 | q07, planned at 23 MB | q07 spilled 28 MB, and kept its busiest disks busy for 3.9 s in place of 1.1 s. |

The first happened once in about 1,000 queries under load, and the second twice.

**Cause.** A join spills when the pool refuses it, whoever has exceeded a plan. A query of over 1/32 of the pool could not borrow headroom,
and borrowing did not evict the cache, which fills most of the headroom.

**Fixed part.** Borrowing evicts the cache (`MemoryPoolTest`). A table no larger than its spill buffers stays resident (`LargeJoinTest`).
The gain on a cluster is **not measured**: in 12 runs of d01 beside q12 or n02, the earlier version did not spill again.

**Not tried.** Adding the buffers of partial aggregates and remote lookups to the planned memory, or letting a build within its plan wait.

**Test.** `MemoryPreemptionTest.joinDoesNotSpillBesideAQueryThatExceedsItsPlannedMemory` is an expected failure.
