# Bug 212: repair chose no substitute for a worker whose files vanish

**Found by** a tester (a model), as a lead from reading the code.

**Symptom.** If every copy to a worker failed with 58P01, repair repeated it for ever, and the sections kept one copy.

**Cause.** Only 53100 and 58030 marked a target as unwritable. `Disk` reports three states, and 58P01 is the third.

**Fix.** All three mark it. Failures of a source reach the leader as other states. There is no cost.

**Test.** `ReplicaSafetyTest.repairChoosesASubstituteForAWorkerThatCannotCreateFiles`.
