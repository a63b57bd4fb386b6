# Bug 213: a damaged `node.toml` on one of two disks stopped the worker

**Found by** a tester (a model), as a lead from reading the code.

**Symptom.** One flipped byte in that file kept the worker from starting.

**Cause.** An unreadable file was a configuration error, and only I/O errors let a worker start without a disk.

**Fix.** A file that does not parse, or lacks a key, counts as a failed disk. One that names another node or a newer
format still stops the worker, because a flipped digit cannot be told from a wrong directory.

**Cost.** The disk stays unused until the operator deletes the file and restarts the worker.

**Test.** `StorageAvailabilityTest.workerStartsWithoutADiskWhoseOwnerFileIsDamaged`.
