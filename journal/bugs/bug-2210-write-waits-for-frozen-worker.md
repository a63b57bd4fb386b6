# Bug 2210: a write waits for a frozen worker

**Found by** an independent tester, which is a model. It was known as [bug 1441](bug-1441-writes-wait-for-failed-workers.md).

**Symptom.** An `UPDATE` took over 20 s longer if one worker froze just before it.

**Cause.** A load's replicas were chosen when it began, before its statement's query. Each writer then waited 10 s for the frozen one.

**Fix.** Before a load's first row, `Load.replaceFailedReplicas` chooses again if a replica has failed or stalled. That needs no catalog entry. After the first
row, a coordinator's writer omits a worker that is declared failed, provided that the other replicas have all rows.

**Tests.** `WriteAvailabilityTest.restartedUpdateSendsNoRowsToASilentWorker` and `runningWriterOmitsAFailedWorker`.

**Cost.** One lookup in the membership for each replica and load, and for each message of a coordinator's writer. A false stall sends a load to substitutes, from which
it later moves home. The writers of `trivet load` and of a restore have no membership, and still wait 10 s, once.
