# Bug 531: a restart forgot the retirement of an awaited worker

**Found by** the tester (a model) who tried to break the fix of bug 431.

**Symptom.** After one coordinator restarted, a rolled-back catalog answered without an acknowledged row.

**Cause.** The retired worker was remembered only in memory.

**Fix.** The retirement marks the history. Until a later start is confirmed, one newer or missing member is enough for a
refusal.

**Cost.** If coordinators that had not restarted set the mark, it stays until their next restart together, which then
waits for every worker once.

**Test.** `CoordinatorRollbackTest.missingWorkersAreAwaitedUntilTheyAreRetired`. The tester's script passes.
