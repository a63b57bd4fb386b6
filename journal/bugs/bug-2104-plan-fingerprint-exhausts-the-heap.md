# Bug 2104: a large parameter with many uses exhausted the coordinator's heap

**Found by.** Independent testers, which are models.

**Symptom.** A statement of 20 kB that read a 4 MB parameter 450 times ended the coordinator, but only with the result cache on.

**Cause.** `PlanFingerprint` serialized the plan into one array, with a copy for each use of a constant, before any limit applied.

**Fix.** It writes into the digest. A plan whose estimated size exceeds 256 MiB is not hashed, and runs without reuse.

**Test.** `DerivedPlanTest.planWithLargeConstantsBypassesTheCache`.

**Cost.** One more walk of the plan for each fingerprint.
