# Bug 65: stopping `spare` workers failed an open load

**Found by** the operator tester (a model).

**Symptom.** Two retired workers were `spare` while they held the only copies of an uncommitted load.

**Cause.** `system.nodes` considered only the committed loads of the current catalog.

**Fix.** Before it calls a worker `spare`, it asks every coordinator whether a statement, an open load or an
[open snapshot](bug-154-retired-workers-fail-open-snapshot.md) needs it
(`RetiringWorkers`). If one does not answer, a worker that still stores any load stays `retiring`.

**Cost.** A retirement lasts until those have ended. While a worker is no member, `system.nodes` makes one
more call to each coordinator, and waits a second longer for a frozen one.

**Test.** `StorageAvailabilityTest.retiredWorkersAreSpareOnlyAfterTheTransactionsThatUseThem`.
