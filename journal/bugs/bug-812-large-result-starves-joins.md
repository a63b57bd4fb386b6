# Bug 812: a large result starved small joins

**Symptom.** Beside `SELECT *` of a table larger than the workers' memory, a join of 0.07 s took up to 35 s.

**Two causes.** The result's blocks filled the pool until they were fetched, so the join spilled every bucket. And the coordinator fetched
and mirrored the result with the priority of control messages, which outranks every query.

**A wrong guess** was that the first cause was the only one. With it fixed, the join spilled nothing and was still slow during the fetch.

| Version, one run each on a loaded machine | Slowest join | Joins completed |
|---|---|---|
| 4b242d6e | 34.7 s | 52 |
| Small grants borrow headroom, and others evict stored outputs | 25.8 s | 179 |
| Also, the fetch has its query's rank and the mirror the share of loads | 0.72 s | 303 |

Four further runs of the last row had load averages of 400 to 580 on 32 cores. In three, exactly one of about 270 joins took 1.9 to 2.4 s, or
13 to 21 times its baseline. The cause is unknown. The fourth used `EXPLAIN ANALYZE`: its two slowest joins took 1 s, near the end of the
large query, and neither in planning nor in the queue.

| Rejected without a trial | Why |
|---|---|
| A cap on resident results | It slows a query that runs alone. |
| Only eviction | A small join would wait for a write, and would still spill beside a large hash table. |
| Unbounded borrowing | Operators need the headroom in order to spill. |
| The query's rank for the mirror | Other queries could delay a write beyond its timeout of 5 s, which discards the mirror. |

An eviction writes a file of its own and replaces the blocks afterwards, so a full disk does not fail the result's query.

**Tests.** `MemoryPreemptionTest.joinsDoNotSpillBesideAResultThatFillsTheWorkers`, `ResultPriorityTest`, `MemoryPoolTest` and `BlockStoreTest`.

**Bug 940, the remaining slow joins, is open.** Runs at 50d3410a:

| Host | Runs | Slowest of 355 to 478 joins |
|---|---|---|
| Load average of 30 to 100 on 32 cores | 4 | 0.14 to 0.26 s |
| 14 spinning processes for each of the cluster's cores | 2 | 1.5 and 1.6 s |

Of the six slowest joins of the second row, two overlapped a collection of 1 s on the coordinator. The other four overlapped no pause above 0.5 s
on any node. A wrong guess was the client's interpreter lock: its timer thread was never 0.2 s late.

Bug 940 has no expected-failure test. It struck about one join in 270, only on an overloaded host, and its cause is unknown, so no barrier can provoke it.
