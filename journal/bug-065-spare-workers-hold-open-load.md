# Bug 65: stopping `spare` workers failed an open load

**Found by** the operator tester (a model).

**Symptom.** Two retired workers were `spare` while they held the only copies of an uncommitted load. An older
`REPEATABLE READ` snapshot depended on them in the same way.

**Cause.** `system.nodes` considered only the committed loads of the current catalog.

**Fix.** Before it calls a worker `spare`, it asks every coordinator whether an open snapshot or load uses it
(`RetiringWorkers`). If one does not answer, a worker that still stores any load stays `retiring`.

**Cost.** A retirement lasts until older transactions have ended. While a worker is no member, `system.nodes` makes one
more call to each coordinator, and waits a second longer for a frozen one.

**Test.** `StorageAvailabilityTest.retiredWorkersAreSpareOnlyAfterTheTransactionsThatUseThem`.
