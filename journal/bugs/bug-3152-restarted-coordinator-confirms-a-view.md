# Bug 3152: a coordinator without workers confirmed that they were down

**Found by** an independent tester (a model).

**Symptom.** While another coordinator restarted, the queries of one that no worker reached gave 58000 and named healthy workers. 57P03 would have sent the client to another coordinator.

**Cause.** `FailureDiagnoser` asks the other coordinators for further workers, and the first reply decided. One that has no workers yet has none to ping, so it replies first.

**Fix.** An empty reply decides at once only if its sender has workers, including all of the caller's. Otherwise the other call must end too.

**Test.** `FailureAttributionTest.coordinatorWithoutWorkersConfirmsNoViewBeforeTheThirdHasReplied`.

**Cost.** If one coordinator is frozen and the other lacks workers too, a real loss of workers can give 57P03 after 6 s, in place of 58000.
