# Bug 2445: the replacement of a disk releases the undo data

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** One of two disks, 62% full, is replaced. The repair succeeds and leaves 39% free, but `UNDROP` gives 42P01.

**Cause.** The surviving halves of the old files counted as neither free nor stored until the repair ended.

**Fix.** The inventory has the size of the files without an intact section, which `ReleasePlan` counts as free. A disk that writes avoid for being
full stays in the measurement, because repair fills the surviving disk first.

**Test.** `LiveDiskFailureTest.replacementOfAFullDiskEndsAndReleasesNoRetainedRows`.

**Cost.** One `stat` for each part of a damaged file, in each inventory.
