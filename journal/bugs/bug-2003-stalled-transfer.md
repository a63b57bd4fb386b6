# Bug 2003: a canceled backup to a stalled store blocked later ones

**Found by.** Independent testers, which are models.

**Symptom.** After such a backup, backups and restores of a healthy directory hung for 20 minutes.

**Cause.** The workers never learned of the cancellation, all requests shared one executor, and an HTTP request could not be interrupted.

**Fix.** The coordinator sends `CancelTransfer` after each attempt that fails, and a worker also ends the transfers of a coordinator that
disconnects. Each request has its own threads, which are then interrupted. `S3Transport` returns at an interruption and closes its
connection, so the memory is released. An export's upload is interrupted in the same way. The lead that stalled uploads hold the permits of
seals is wrong: `Storage` gives backups a `WriteMemory` of their own.

**Test.** `S3FaultTest.canceledTransferToAStalledStoreBlocksNoOther`.

**Cost.** A new message, and a thread for each S3 request. A thread in a stalled network file system keeps its buffer until that returns.
