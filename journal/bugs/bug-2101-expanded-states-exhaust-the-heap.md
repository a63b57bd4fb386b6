# Bug 2101: sessions that read one cached state exhausted the coordinator's heap

**Found by.** Independent testers, which are models.

**Symptom.** 200 sessions each requested another page of one report with 33,000 groups, and the coordinator exited.

**Cause.** Each statement expanded the state into constants. Nothing counted them, and a plan without scans passes no admission.

**Fix.** `ExpansionMemory` bounds all expanded states by the cache's capacity, for merges and for final plans. A statement that finds no
room reads its tables, through admission, and the state stays valid.

**Test.** `ConcurrentReuseTest.expandedStatesShareOneLimit` tests the new bound; only the reproduction script shows the exit without it.

**Cost.** With a heap of 2 GB, about 600,000 state values are in use at once. Further statements are misses.
