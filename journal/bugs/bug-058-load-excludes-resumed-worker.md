# Bug 58: a load excluded a worker that had resumed

**Found by** the history tester (a model).

**Symptom.** On two workers, a pause of 20 s failed a `COPY` with 58030 after the worker was back.

**Cause.** A worker on which a writer had failed got no copy until it restarted, and every such failure counted as an
I/O error.

**Fix.** A writer's failure only excludes the worker from the seal. It is still the first choice for the copy, which
it fetches from its peer. Only a failed seal or copy excludes it, and after a restart or a broken connection only until
the next check. A worker that has restarted since a failed seal is usable, as before.

The same mistake was behind the lead that both copies may land on one host if the loader cannot reach the other.

**Cost.** A worker whose disk was full for a writer is tried once more before a substitute.

**Test.** `ReplicaSafetyTest.workerThatAWriterCouldNotReachGetsItsCopyFromAPeer`.
