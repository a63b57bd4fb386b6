# Bug 1420: a query with two repartitions takes 20 times its prediction

**Status.** Fixed in a model of 64 workers. It was seen once in 240 queries on `siltmark-240` at 53db1e19. The answer was right.

**Symptom.** q02 with `sale_date < DATE '2024-07-01'` took 27.9 s, and was predicted at 1.34 s. The host was 71% idle in that half minute.

**Evidence,** from `system.query_history` and the nodes' logs:

- It did not queue, spill, read a disk or restart. No worker paused for more than 0.43 s in all, or was degraded.
- Its probe rows are repartitioned twice in one fragment. The scan ended at 16.7 s, and both exchanges at 27.6 to 27.8 s.
- The operators used 15 CPU-seconds and the workers 150, for 779 MB. Another variant used 39 in all for 739 MB.
- In the second repartition one worker used 10.5 times the mean CPU time, and none had over 1.2 times the mean rows.

**Two causes.** The model gives one worker ten times the mean number of blocks, as the evidence shows. That this caused the one slow query is an inference.

1. Outside checkpointed ranges, each repartition was told that it had no sharer, and leased 92% of the [budget](../exchange-budget.md) in one step.
   It could release that only after its rows had passed the next repartition, which had 4% or less.
2. A sender with such windows sent blocks of a few hundred bytes. At 256 bytes it alternated: its blocks grew to 1 KB for the grid, the next step
   chose the direct route and shrank them, and each waited for a round trip with a grant. Another query's lease has the same effect.

**Fix.** `FragmentAnalysis` counts the repartitions of a pipeline as sharers. And a sender whose windows cover only blocks under 683 bytes
stays on the grid until they cover 2 KB, with an eighth of the budget at most, so that the windows can grow again.

**Measurement.** `ExchangeCluster` with 64 workers, `siltmark-240`'s budget for each stream, and two consecutive repartitions of 32 KB a stream; every eighth
worker starts with 40% of that. Four runs each. The host was too loaded for times, so these are counts of the worst worker.
This table is from a version that took the grid below 2 KB.

| Case | Messages sent | Blocks that waited for a grant |
|---|---|---|
| Alone, before | 1,168 to 7,566 | 4 to 543 |
| With the sharers alone | 841 to 875 | 0 |
| With the grid alone | 1,538 to 1,665 | 0 |
| With both | 799 to 883 | 0 |
| One stalled lease on one worker, with the sharers alone | 8,556 to 11,084 | 56 to 2,573 |
| The same with both | 2,376 to 2,392 | 0 |
| Four stalled leases, with the sharers alone | 10,496 to 10,532 | 5,248 |
| The same with both | 2,370 to 2,386 | 0 |

**Three queries at once,** with the final threshold. The same model, in four alternating pairs:

| Version | Messages, mean worker | Worst worker | MB, mean worker | Seconds |
|---|---|---|---|---|
| Before | 9,390 to 18,427 | 16,220 to 31,932 | 11.9 to 14.9 | 9.3, 4.1, 4.4, 3.2 |
| After | 5,749 to 7,482 | 7,242 to 10,088 | 13.2 to 13.9 | 3.2, 2.6, 2.0, 4.1 |

**Real queries showed no gain.** 40 workers with a sixth of the budget ran five queries at scale factor 3 in the random layout, at load averages of 120 to 200.
All answers were exact, and no run stalled, before or after. Alone, the bytes were equal. Three clients at once took 57 and 86 s before, and 80 and 104 s after;
the load hides any difference of that size. They sent about 6% more bytes after. With the threshold at 2 KB it was 70 s and up to 30% more, which is why it was lowered.
Nothing was measured on 240 workers.

**A wrong guess** was that the grants came from windows below two of the smallest blocks. Allowing every stream 512 bytes without a lease changed nothing.

**Tests.** `ExchangeSharesTest` and `ExchangeBudgetTest.aSenderWithoutAWindowLeaseWaitsForNoGrant`.

**The fix is not confirmed.** An independent tester (a model) ran q02 with the date filter five times on 240 workers of ded4da57, on an overloaded host.
The runs took 3.5 to 5.9 s, against predictions of 1.4 to 1.8 s, and none stalled. That is too few for a stall in one of 240 queries.
