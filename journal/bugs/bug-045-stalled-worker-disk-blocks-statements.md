# Bug 45: one worker's stalled disk blocked loads and scans

**Found by** the durability tester (a model).

**Symptom.** With one worker's syncs or reads hanging, statements ran into their timeout, and the worker stayed `ready`.

**Cause.** Heartbeats need no disk, and calls to a worker that is up have no timeout.

**Fix.** `Disk` lists its running system calls, and `DiskWatchdog` counts the heartbeat intervals that each has lasted.
After five failure timeouts (30 s, and at least 20 s) the worker omits its heartbeats until the call returns. Everything
then treats it as frozen: loads, scans, maintenance and `recordCommit`. A deadline at each of those callers could not
tell a stall from a long queue. The limit grows by 1 s for every 10 MB that is being synced, and time in the disk's
queue or throttle does not count.

**Cost.** A statement that meets a stall waits about 40 s. One stalled disk takes its whole worker out. Each disk
operation adds to and removes from a concurrent set.

**Tests.** `StorageAvailabilityTest.loadGoesToSubstitutesOfAWorkerWhoseDiskHasStalled` and
`ImpairedDiskTest.aSyncHasStalledAfterATimeThatGrowsWithItsBytes`.
