# Bug 2781: `trivet load` and a restore waited 10 s for a worker that was declared failed

**Found by.** A model-labelled review of the fix of [bug 2210](bug-2210-write-waits-for-frozen-worker.md).

**Symptom.** If a worker froze after such a load had begun, each writer waited 10 s for it once, even after the coordinator had declared it
failed. The load then succeeded.

**Cause.** Only a coordinator's writer had the membership, and so a failure check. Even that one checked only before a message, not while it waited
for the reply, and never gave up a worker whose partner had restarted during the load.

**Fix.** A writer probes a worker whose reply is 2 s late. While that probe has no answer either, the writer now asks its coordinator every 0.5 s:
the loader through `system.nodes`, and a restore through `AbandonWorker`. It omits the worker if that has failed, and each of its buckets
has a replica that is up. That replica may have restarted, because the fix of [bug 2317](bug-2317-rolling-restart-fails-a-load.md) keeps two copies.

A first version asked in the load's own session. That was rejected, because an error, as from a coordinator that is cut off briefly, would abort the load.

**Test.** `FrozenWorkerTest`, and `remoteWriterOmitsAFailedWorkerWithoutATimeout` and `restoreAsksItsCoordinatorAboutASilentWorker` in `WriteAvailabilityTest`.

**Cost.** One message, and a short session of the loader, both only while a worker is silent. A loader that is refused that session waits 10 s. A writer still waits until the worker is declared failed, and
at least 2.5 s unless it runs on a coordinator.
