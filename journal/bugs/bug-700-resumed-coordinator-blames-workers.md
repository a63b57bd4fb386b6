# Bug 700: a resumed coordinator blamed healthy workers

**Found by** the tester of recorded histories (a model).

**Symptom.** A coordinator that was frozen for 14 s during `COMMIT` failed it with 53000, "workers are down".

**Cause.** `FailureDiagnoser` repeated a step only if a worker was up that had not been before it. These had
disconnected and returned within the step.

**Fix.** It also repeats the step, up to three times, if a worker has failed during it and is up again.

**Test.** `FailureAttributionTest.actionIsRepeatedIfAWorkerHasReconnectedDuringIt`.
