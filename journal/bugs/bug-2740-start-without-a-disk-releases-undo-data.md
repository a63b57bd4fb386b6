# Bug 2740: a worker that starts without a dead disk releases the undo data

**Found by** an independent tester (a model), in the fix of [bug 2661](bug-2661-repair-displaces-undo-data.md).

**Symptom.** All disks are half full. One of a worker's two fails, and the worker restarts. Repair fills its other disk, and `UNDROP` gives 42P01.

**Cause.** `Node` omits a directory that it cannot open, so the worker reported that it had all its disks. It did so too for a disk that
fails requests but still answers `statfs`, although it then counted only the other disks' space.

**Fix.** A worker lacks a disk whenever its measured space omits a configured directory.

**Test.** `LiveDiskFailureTest.workerThatStartsWithoutADiskReportsItsAbsence` and `diskThatFailsRequestsButReportsItsSpaceCountsAsAbsent`.

**Cost.** That of bug 2661, also for 30 s after each write to a read-only disk.
