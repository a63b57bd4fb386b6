# Bug 2240: a filter on equal keys of different forms changed windows and groups

**Found by** an independent tester (a model).

**Symptom.** `WHERE scale(rate) = 2` above `sum(amount) OVER (PARTITION BY rate)` gave sums without the rows whose rate is 1.0.

**Cause.** `PredicatePushdown` moved every conjunct on partition or group keys below the operator. That keeps or drops whole groups only if
the conjunct is the same for equal values, which floats, `numeric`, intervals and `bpchar` do not guarantee.

**Fix.** A conjunct moves only if it reads such keys as operands of comparisons, `IN` lists and NULL tests.

**The other rewrites** that group, move or substitute were read for the same mistake:

| Rewrite | Why it is right |
|---|---|
| `SharedFilters`, `JoinPushdown` | They push through `PredicatePushdown`. |
| `PredicateInference`, runtime filters, `SemiJoinReduction` | They carry only comparisons and equalities across equal columns. |
| `JoinColumns` | A key class stands for its members only in equalities. A member that anything else reads is carried itself. |
| `EagerAggregation`, `DependentAggregation`, `OuterJoins`, `Decorrelator`, `RemoteLookups`, `StateRollup` | They require canonical keys, or group by the form. |
| `DistinctAggregates` | The plain calls read the rows before any is grouped. |

PostgreSQL 15 makes the same mistake where the filter names the partition key itself, so the test filters by computed columns.

**Cost.** Other expressions of such keys are evaluated above the groups. A window over a million rows with `round(rate) = 7` above it took
0.10 to 0.17 s, and 0.06 to 0.10 s at ded4da57, in three alternating runs each on a busy host.

**Test.** `equal_keys.sql`. The script passes.
