# Bug 96, in part: the test of kept hash tables

**Found by** the review (a model). Kept hash tables once gave wrong rows, no tester had reached them, and 0ef7b01 had relaxed their
count in the test to "positive".

**Fix.** `QueryRecoveryTest.survivorsKeepTheirHashTables` requires one kept table for each task whose buckets are the same in both attempts.

**On real processes.** Eight workers with throttled links joined 4M rows to 100,000 by two keys, with forced checkpoints, and one was
killed at 80% of the query's time. The query ran under `EXPLAIN ANALYZE`, and divided by zero unless its groups equaled values computed
without a database. All six runs were exact. Two showed "resumed at 50% of the buckets with 1 hash table kept", one resumed without
a table, and three started over. Six earlier runs with a kill at 60% were exact too, but none resumed.

No fault was found. A table is kept only on a checkpoint's probe path, whose build sides must be repeatable.
