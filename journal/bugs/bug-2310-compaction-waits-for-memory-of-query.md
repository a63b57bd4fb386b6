# Bug 2310: compaction waited for the memory of a query

**Found by** a reader of the manual (a model), as known issue K10. Bug 2212 fixed its part about repair.

**Symptom.** While a query held most of a worker's memory, compaction did not finish, so a table's loads stayed unmerged. A load beside many
small queries that together fill a worker also waited, as did a backup. No data was lost.

**Cause.** `MemoryPool.awaitReservation` has no timeout. Only a client's load preempts a query, and only one that holds over 1/8 of
`memory_bytes`.

**Fix.** After 15 s, `WriteMargin` admits one file, one encoder and one buffer of a backup from the heap's margin, if `HeapGuard` finds room.
Copies keep their own part, so nothing delays a repair. Preempting small queries was rejected: the halving of their grants would have no end.

A file's buffers take up to 12.5% of `memory_bytes`, and the margin of a large worker has only 8% beside the copies' part. The rest comes from the
headroom, so at first a large file still waited while queries that cannot spill held over 92%. Such a file now shrinks its column buffer to fit the margin.
Its sort buffer stays. Taking all from the margin could exhaust the heap.

**Cost.** A worker can exceed `memory_bytes` by another 8% and 64 MB. A query that cannot spill can lose 4.5% of `memory_bytes` to such a file,
and then get 53200. A file with the smaller buffer costs its scans up to 3.6 times the seeks. If it loses both copies of an entry,
repair cannot recompute its offsets ([bug 6](bug-006-suspect-sections-are-never-repaired.md)).

**Test.** `CompactionMemoryTest` has a small and a large compaction, and a load, beside a full pool. `WriteMarginTest` checks the timing
and the amounts.
