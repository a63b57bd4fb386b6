# Bug 2745: disks that exchange directories before a coordinator answers fill up

**Found by** an independent tester (a model), in the fix of [bug 2664](bug-2664-exchanged-disks-fill-up.md).

**Symptom.** A worker has started and waits for the coordinators, and its two disks are mounted at each other's directories. It does not restart. Repair
fills both, and the undo data is released.

**Cause.** `DiskGuard` noticed only the move of a disk that it had accepted, which needs the catalog. Storage assigns the parts to directories at the start.

**Fix.** It also compares with the ids that the directories had at the start.

**Test.** `ExchangedDisksTest.workerRestartsAndFindsItsFilesAfterItsDisksExchangeDirectories`, without accepted disks.

**Cost.** One restart of that worker.
