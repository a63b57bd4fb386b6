# Bug 173: a rolled-back catalog answered once the newer workers had substitutes

**Found by** the tester (a model) who tried to break the fix of [bug 84](bug-084-rolled-back-catalog-answers.md).

**Symptom.** With the two newer workers of five down, a query failed for 60 s and then lacked an acknowledged row.

**Cause.** The leader named substitutes in the unverified catalog, and `RollbackGuard` does not wait for replaced
workers.

**Fix.** It changes no placement until the catalog is verified. If two workers are lost together with a restart of all
coordinators, an operator must now retire them.

**Test.** `CoordinatorRollbackTest.missingWorkersAreAwaitedUntilTheyAreRetired`. The tester's script passes now. The
test fails with only this fix reverted.
