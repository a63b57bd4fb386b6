# Bug 1120: a degradation during a commit does not reach running statements

**Symptom.** In a history of rack faults, a coordinator logged `degradation-detector failed` with a `NullPointerException`. The verdict
was stored, but the listeners after the failing one were not called, so their queries and seals would keep waiting for the slow
worker. No release has the bug.

**Cause.** A commit was waiting for the degraded worker's `RecordHistory` reply, which has no value. Its listener asked
`Futures.getResults` which workers had answered, and `Collectors.toMap` rejects null.

**Fix.** `getResults` accepts null results.

**Test.** `FuturesTest.resultsIncludeSuccessfulFuturesWithoutAValue`.
