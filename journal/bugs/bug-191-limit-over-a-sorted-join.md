# Bug 191: a `LIMIT` over a join with a sorted view computed all pairs

**Found by** the tester of the planner's fixes (a model).

**Symptom.** `sorted_view JOIN t USING (day) LIMIT 10` reached a timeout of 20 s. It took 0.2 to 2 s at 259d100.

**Cause.** The fix of bug 119 put a top-N sort above every such join.

**Fix.** The result has the order only through `LATERAL` and a join with a single row. Aggregates, windows and `DISTINCT
ON` read all rows anyway, and see it through every join.

**Test.** `SortedJoinLimitTest`.
