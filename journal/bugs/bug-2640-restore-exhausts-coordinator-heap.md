# Bug 2640: a restore of many text columns exhausted its coordinator's heap

**Found by** an independent tester (a model).

**Symptom.** A backup of 80 tables of 1,000 text columns succeeded. Its restore read all rows, and the coordinator then exited with
`OutOfMemoryError`. With a heap of 450 MB, 14 tables sufficed.

**Cause.** The budget of [bug 2202](bug-2202-unbounded-catalog.md) applied only in the catalog. Until its commit, a transaction kept each
column's full list of values, in its `LoadGroup` and in the load's `LoadReplicas`. The parts of the commit were another copy.

**Fix.** The loads of a transaction share the same budget of 64 MiB, which thereby also bounds the lists in the parts. A staged load releases its
domains. The rest of the parts, like the catalog, grows with the number of columns, and `CatalogSizeLimit` counts it only with the last part.

**Test.** `LoadGroupTest`. The tester's script passes with 14 tables; the case of 80 was not repeated. Its setup had to create three tables
at a time, because four can exceed the sessions' memory and get 53200.

**Cost.** Each staged load measures its statistics. Beyond the budget they are coarser, as they would be after the commit.
