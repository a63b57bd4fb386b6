# Bug 2184: the result limit applies to a recursion's iterations

**Found by** an independent tester, which is a model.

**Symptom.** `trivet.max_result_bytes` failed a recursive query with a one-row result, and a `CREATE TABLE AS` of it.

**Cause.** `RecursiveEvaluator` ran each iteration as if its rows went to the client.

**Fix.** Iterations run without that limit. The bound of 256 MiB for a recursion's rows remains.

**Test.** `RoleLimitTest.resultLimitExemptsTheIterationsOfARecursion`.

**Cost.** None.
