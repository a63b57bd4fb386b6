# Bug 4400: a closed node still changed its data directory

**Found by** `AbsentDiskTest.runningWorkerRefusesTheDiskOfAnotherWorker`, whose teardown once met a new `loads` directory. A model found the cause by reading.

**Symptom.** Nothing ends or awaits the handlers of requests when a node closes, and only a simulated crash made its disks fail. So a handler could create,
rename or delete files after the node had released its lock. That also affects a worker that restarts inside its process after a change of disks,
whose successor recovers the same directory. No loss was seen. The handler in that one run is unknown; the test ends just as repair can begin.

**Fix.** A node closes each `Disk` before it releases the directory's lock. Later operations fail, and running ones get 2 s to end.

**Test.** `NodeConfigTest.closedNodeDoesNotChangeItsDataDirectory`, which failed before, and `DiskTest.closeWaitsForARunningOperation`.
