# Bug 2443: two full workers fail all loads

**Found by** an independent tester, which is a model.

**Symptom.** With two of five workers full or read-only, every write and restore failed, although three workers had space.

**Cause.** A full worker was replaced only after its seal had failed, by a copy from its partner. A bucket with two full replicas had no source, and the next load
chose them again.

**Fix.** A worker's heartbeats tell whether it has a disk that is writable, has 1 MiB free, and has not failed a write in the last 30 s. Loads and their copies avoid the
others as they avoid degraded workers.

**Test.** `WriteAvailabilityTest.writesAvoidTwoFullWorkers`.

**Cost.** Two system calls for each disk and heartbeat interval. A load during which both replicas of a bucket fill up needed another fix
([bug 2684](bug-2684-two-nearly-full-workers-fail-a-load.md)).
