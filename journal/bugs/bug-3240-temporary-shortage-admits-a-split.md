# Bug 3240: a temporary shortage admitted a split that released the undo data

**Found by** an independent tester (a model). It is a remainder of [bug 2790](bug-2790-merge-displaces-undo-data.md).

**Symptom.** On disks that were 79% full, the split of one table took them over 80% for a moment. The split of another, whose source stayed for a deleted row, then released a dropped table.

**Cause.** A worker under 20% free gets its rewrites at once. `MergeSpace` decided that by the measured space, while `ReleasePlan` counts temporary files as free.

**Fix.** `hasLastingShortage` counts the same files as free.

**Test.** `ReleasePlanTest.temporaryShortageAdmitsNoRewriteWhoseSourceStays`.

**Cost.** None.
