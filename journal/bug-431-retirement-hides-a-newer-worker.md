# Bug 431: retiring one of two awaited workers ended the wait for the other

**Found by** a model-labelled review, as a lead without a script.

**Symptom.** After a restart of all coordinators with two workers down, the catalog answered once one was retired,
although the other might know of a lost commit.

**Cause.** `RollbackGuard` counted only current members, and one missing worker is tolerated.

**Fix.** A process counts the workers that it has awaited, until each is compared or retired. A further restart of all
coordinators forgets the retired one.

**Test.** `CoordinatorRollbackTest.missingWorkersAreAwaitedUntilTheyAreRetired`.
