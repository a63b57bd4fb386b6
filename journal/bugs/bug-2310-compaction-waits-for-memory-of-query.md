# Bug 2310: compaction waits for the memory of a query (open)

**Found by** a reader of the manual (a model), as known issue K10. Bug 2212 fixed its part about repair.

**Symptom.** While a query holds most of a worker's memory, compaction does not finish, so a table's loads stay unmerged. It continues
when the query ends. A load beside many small queries that together fill a worker also waits. No data is lost.

**Cause.** `MemoryPool.awaitReservation` has no timeout. Only a client's load preempts a query, and only one that holds over 1/8 of
`memory_bytes`.

**Fix.** None was attempted, for lack of time. Compaction could use the heap's margin as copies do, if it cannot delay them.

**Workaround.** Let the queries end, or cancel them.

**Test.** `CompactionMemoryTest`, an expected failure. No test shows the load beside many small queries.
