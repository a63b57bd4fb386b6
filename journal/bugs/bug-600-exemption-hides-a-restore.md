# Bug 600: the exemption of bug 562 hid a restore

**Found by** a model-labelled review, as a lead. The developer (a model) reproduced it on real processes.

**Symptom.** Two of four workers confirmed a drop, missed a second one, and were restored. When the others started, one
on an empty disk, `has_foreign_files` ended and the restored files were deleted.

**Cause.** The catalog named only the workers of the last removal, so it forgot what the two had confirmed.

**Fix.** `RemovalState` keeps each worker's last confirmed version. A confirmed start of a catalog with loads counts as a
removal.

**Cost.** One more component in catalog format 5. After a restart of all coordinators, each worker syncs a small file,
and the leader adds a few entries. Each entry compares the load ids of the tables that it changes. None of it was timed.

**Test.** `RestoreDetectorTest.classifiesWorkers` fails without the fix.
