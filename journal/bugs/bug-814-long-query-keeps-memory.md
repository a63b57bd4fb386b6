# Bug 814: a long query kept the memory that a short one needed

**Symptom.** On `small-5` at scale factor 0.6, q02 takes 2.2 s. Beside a self-join of `sales` with `count(DISTINCT)`:

| The self-join | Cause | Before | With the fix |
|---|---|---|---|
| On `product_id`, predicted to take hours and 36 of 38 MB | q02 stayed queued, because its 9 MB did not fit. | Canceled after 45 s | 2.4 s |
| On `basket_id`, predicted to take 1.4 to 2.8 s, but far longer | If both plans fit, q02 started, found the pool full and spilled 38 MB. | 8.6 to 26 s | 2.4 to 7.0 s (six runs), or 13 to 14 s if it was queued first (four); no spill |

**Fix.** The leader tells each query which others it may preempt ([the rule](../../docs/load.md#beside-a-much-longer-query)), and admits it
as if their memory were free. A worker ends such an attempt only when it refuses the short query memory, with the restart that loads
already used. In the first row that never happened: the plan had reserved more than it used. Each restart halves the grant, so there are at
most three.

| Rejected | Why |
|---|---|
| Have operators spill their state on request (no trial) | It would lose no work, but neither a finished hash table nor a table of groups can be written out. |
| Preempt for any query that is ahead (no trial) | Where memory is always short, queries of similar length would discard each other's work. |
| Limit each query to its planned memory (no trial) | It slows an underestimated query that runs alone. |
| Only the rule that compares remaining times | The second row took 23 and 26 s in two of four runs. |
| Treat a query as mispredicted only beyond four times its prediction | It took 23 and 25 s in two of eight runs, probably because the loaded machine raised the prediction. |

**Limits.** The thresholds are judgment, and were not tuned on a traffic mix. A query still waits or spills beside one that is predicted to
end within 10 s plus four times its own time, and beside several that each hold under 1/8 of the pool. A preempted query keeps its smaller grant.

**Tests.** `AdmissionTableTest` and `MemoryPreemptionTest.shortJoinGetsTheMemoryOfAnEndlessQuery`.
