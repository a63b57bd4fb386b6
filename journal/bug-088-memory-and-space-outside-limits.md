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

**Still open.** Oversized rows and
exchange reserves lie outside the pool. a3b67e70 charged those to the pool, together with speed work on the same
classes. That change has not been separated and taken over yet. `OversizedRowMemoryTest` is an expected failure.
