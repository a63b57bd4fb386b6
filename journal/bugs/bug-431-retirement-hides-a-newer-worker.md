# Bug 431: retiring one of two awaited workers ended the wait for the other

**Found by** a model-labelled review, as a lead without a script.

**Symptom.** After a restart of all coordinators with two workers down, the catalog answered once one was retired,
although the other might know of a lost commit.

**Cause.** `RollbackGuard` counted only current members, and one missing worker is tolerated.

**Fix.** The retired worker counts until the others are compared or retired ([bug 531](bug-531-restart-forgets-a-retirement.md)).

**Test.** `CoordinatorRollbackTest.missingWorkersAreAwaitedUntilTheyAreRetired`.
