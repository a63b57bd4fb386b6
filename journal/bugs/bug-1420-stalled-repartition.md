# Bug 1420: a query with two repartitions takes 20 times its prediction

**Status.** Open. It was seen once in 240 queries on `siltmark-240` at 53db1e19, and has no test. The answer was right.

**Symptom.** q02 with `sale_date < DATE '2024-07-01'` took 27.9 s, and was predicted at 1.34 s. The host was 71% idle in that half minute.

**Evidence,** from `system.query_history` and the nodes' logs:

- It did not queue, spill, read a disk or restart. No worker paused for more than 0.43 s in all, or was degraded.
- Its probe rows are repartitioned twice in one fragment. The scan ended at 16.7 s, and both exchanges at 27.6 to 27.8 s.
- The operators used 15 CPU-seconds and the workers 150, for 779 MB. Another variant used 39 in all for 739 MB.
- In the second repartition one worker used 10.5 times the mean CPU time, and none had over 1.2 times the mean rows.

**A guess, from reading the code.** One worker's first exchange held most of its [exchange budget](../exchange-budget.md), so its second
one sent very small blocks. The first lease ends only when all receivers are empty, and they wait for the second exchange.
To check it, count each exchange's blocks by worker while that variant runs repeatedly.
