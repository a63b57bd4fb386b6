# Bug 88: memory and disk space outside the stated limits

**Found by** the reviewer (a model), in the journal and the documents.

**Result spool.** A spool could take 256 GiB of the disk that holds the catalog. A coordinator's temporary files now
leave a gigabyte free, or on a fuller disk as much as they take, and the statement gets 53100. `TemporarySpaceTest`
shows it, also with blocks that do not divide the 4 MB between two checks. All four cases failed when `protectCatalog` did
nothing. The test supplies the free space itself, so it does not cover the call in `QueryRunner`; a real full disk was not
tried.

**Labels.** They grow for ever, because each applies once for the life of the cluster. Dropping one would break that
promise.

**A load beside a query.** A seal waited for as long as a query held its worker's memory, because a finished hash table never
spills. After 10 s, `MemoryPreemptor` now ends the largest attempt, and the coordinator resumes the query with half of what it held as its
grant. That costs the query the attempt, and a spill. Giving the seal the pool's headroom was rejected without a trial: operators need it in order to
spill, and would fail with 53200. A seal that does not fit even an idle pool used to wait while any query held a byte; it now ignores
queries that hold 1/8 of the pool in all. `MemoryPreemptionTest` shows the first, and `MemoryPoolTest.backgroundWorkDoesNotWaitForSmallQueries` the second.
`preemptedQueryReturnsExactRows` checks the answer.

Loads cannot starve a query this way. Each preemption at least halves its grant, none follows once that is 1/8 of the pool, and none counts toward
the limit on restarts. On two worker processes, a join of 51 s took 75 s beside back-to-back loads, with one preemption and the same answer.

**Rows of megabytes in exchanges.** Queues were limited by their number of blocks, and an oversized row is one block: four on each
edge of a broadcast, and 16 or more for each lane of a local exchange. No budget counted them. `OversizedBlocks` now charges each
queued block over 512 KiB to the query's grant, and those two queues hold one at a time. The row that a lane is encoding or decoding
is a batch like any operator's, and a broadcast row that arrives before its attempt has started is charged from that start.

That costs a round trip for each such row of a broadcast, and a query gets 53200 if its queued rows exceed the pool's headroom.
Twenty joins, aggregates and windows over rows of 1 to 16 MB, on workers of 64 and 256 MB, had the same outcomes before and after.
a3b67e70 charged the small reserves too, which takes a lock for each message; that part was not taken over.
`OversizedRowMemoryTest` failed before the fix. `OversizedRowTest` covers each route, and a full pool.
