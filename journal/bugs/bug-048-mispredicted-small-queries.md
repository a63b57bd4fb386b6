# Bug 48: mispredicted queries blocked all small ones

**Found by** the isolation tester (a model).

**Symptom.** Six long queries that were predicted to take under 1 s kept every small query of the cluster queued.

**Cause.** A query's class depended only on its prediction, and the small class has six slots.

**Fix.** A small query gives up its slot after 2 s. Its predicted memory still counts, and at most 32 run without a
slot. Moving it into the large class was rejected: a stream of slow small queries would then starve the large ones.

**Cost.** On a saturated cluster more small queries run at once.

**Test.** `AdmissionTableTest.mispredictedSmallQueriesGiveUpTheirSlotsButNotTheirMemory`.
