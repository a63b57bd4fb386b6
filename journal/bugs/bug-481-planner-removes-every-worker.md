# Bug 481: the planner removed every worker as slow

**Found by** a tester (a model).

**Symptom.** One of the two remaining workers had a slow link, and the other slow lanes. Every query of a table failed with
XX000, "workers is empty".

**Cause.** The planner also tries a plan without the workers whose link or CPU has at most half the median rate. Each worker
can fail one of those two tests.

**Fix.** If all do, it plans with all of them.

**Cost.** None.

**Test.** `NodeWeightsTest.noWorkerIsRemovedIfEachHasASlowResource`.
