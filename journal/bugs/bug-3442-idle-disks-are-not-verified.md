# Bug 3442: idle disks were not verified while a coordinator was down

**Found by** an independent tester (a model), on real processes. No rows are lost.

**Symptom.** With one coordinator stopped, an idle worker did not find a corrupt section in 75 s. With all of them up it took about 37 s.

**Cause.** Each failed dial makes `DiskGuard` read `disk-id` again. `Scrubber` counted every byte as activity, so the pass waited until it was overdue.

**Fix.** Up to 4 KiB for each disk between two polls is no activity, whichever record it is of. Any lookup in the buffer cache still is.
`DiskGuard` keeps its checks, because the coordinator may return with a restored catalog.

**Test.** `ScrubberTest.readsOfSmallRecordsDoNotPostponeAPass`. `completesAPassOnDisksThatAreNeverIdle` now reads 64 KiB, not one byte, so that its disks stay busy.

**Cost.** None.
