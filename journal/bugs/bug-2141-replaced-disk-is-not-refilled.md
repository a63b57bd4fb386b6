# Bug 2141: a running worker does not refill a replaced disk

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** A disk of a running worker is replaced and formatted. All nodes stay `ready`, and nothing is copied for up to 15 minutes.
The same replacement on a second worker loses the table.

**Cause.** Only a failed read made a section suspect. `DiskGuard` accepted the new disk, and the inventory still listed the sections of the old one.
An unmounted or emptied directory had the same effect.

**Fix.** `SectionStore.markMissingFiles` compares the known parts with a listing of each disk, every 5 s and whenever a verdict of `DiskGuard`
changes. It needs no knowledge of why a part is gone. The worker then leaves `ready`, which starts a round on the leader.

**Test.** `LiveDiskFailureTest.runningWorkerCatchesUpWithoutARead`.

**Cost.** One more directory listing for each disk every 5 s. After a short unmount, the disk's sections are verified or copied again.
