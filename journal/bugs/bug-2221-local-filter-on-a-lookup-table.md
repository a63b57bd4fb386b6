# Bug 2221: a local runtime filter dropped rows that other tasks looked up

**Found by** an independent tester (a model).

**Symptom.** With no fault and default settings, a join of three tables returned 194,228 of 402,056 rows. A `DELETE` with such a join
removed other rows than it should.

**Cause.** A filter that covers only one task's build keys is right for a scan whose rows reach the join on that task. `KeyTracer` took
the absence of an exchange as proof of that. A remote lookup's build side has no exchange, yet its rows go to every task that asks.

**Fix.** `KeyTracer` marks a path into a lookup's build side as changing tasks. The filter is then global, or local only if the
table is distributed by the filter's own keys. [row-placement.md](../row-placement.md) checks the whole kind.

**Cost.** Such a scan gets a global filter where that repays its broadcast, and otherwise none. The script's query on two workers of a busy host took
0.16 to 0.22 s, and 0.19 to 0.27 s at ded4da57, in three alternating runs each.

**Test.** `RowPlacementTest`, with `WIDER_KEY_JOIN` after `LOOKUP` and `LOOKUP_FALLBACK`. The script passes.
