# Bug 1020: the test of result eviction depended on timing

**Symptom.** The second join of `MemoryPreemptionTest.joinsDoNotSpillBesideAResultThatFillsTheWorkers` spilled in 4 of 8 runs.

**Cause.** At every refused eviction in those runs, the result's query outranked the join, and a query
[keeps its outputs](../../docs/internals/memory.md#queries-beside-queries) while it is ahead. Both were predicted to take under a second, so
their order depended on how long the first had run and waited.

**Fix.** Only the test changed. It plans the result for a slow link, which predicts two minutes, and then passed 8 of 8 runs.

**Limit.** A join that needs over 1/32 of a worker's memory still spills beside the unread result of a query that is ahead of it.
