# Bug 1411: without holes, large files of 4b242d6e keep full workers full

**Found by** the model-labelled [review of replaced tests](../replaced-tests.md). It is open, and a regression from 4b242d6e.
`docs/resizing.md` lists the limit. No rows are lost.

**Symptom.** With one file for each load and worker, as in 4b242d6e, and without holes, 13 of the 26 cases of `MoveSpaceTest`
fail: 9 keep a sparse file, and 4 never finish their moves. Among them are all five of `addedWorkersFreeTheSpaceOfFullOnes`, which
passed in 4b242d6e. The 13 are an upper bound of the regression: one was the expected failure of bug 441, the check for sparse
files now applies to more cases, and this variant does not bound new files either. It was not tried on real workers.

**Cause.** A rewrite needs room for a file's remaining sections, and 483b29c0 deleted the temporary moves that made room.

**Not fixed,** because that needs the temporary moves again, or a rewrite that splits old files before the disk is full.

**Test.** `MoveSpaceTest.addedWorkersFreeTheSpaceOfUnboundedFiles` starts with one file for each load and worker, and bounds only
new files, as an upgraded cluster does. With holes its five cases pass. Without holes they are expected failures: no worker lags
and every section has its two copies, but sparse files remain. For the 13 cases above, pass `Long.MAX_VALUE` to
`Groups.cutByWeight` in `MoveSpaceTest.addFiles`.
