# Bug 1411: without holes, large files of 4b242d6e keep full workers full

**Found by** the model-labelled [review of replaced tests](../replaced-tests.md). It is open, and a regression from 4b242d6e.
`docs/resizing.md` lists the limit. No rows are lost.

**Symptom.** With one file for each load and worker, as in 4b242d6e, and without holes, 13 of the 26 cases of `MoveSpaceTest`
fail: 9 keep a sparse file, and 4 never finish their moves. Among them are all five of `addedWorkersFreeTheSpaceOfFullOnes`, which
passed in 4b242d6e. The 13 are an upper bound of the regression: one was the expected failure of bug 441, the check for sparse
files now applies to more cases, and this variant does not bound new files either. It was not tried on real workers.

**Cause.** A rewrite needs room for a file's remaining sections, and 483b29c0 deleted the temporary moves that made room.

**To reproduce,** pass `Long.MAX_VALUE` to `Groups.cutByWeight` in `MoveSpaceTest.addFiles`. No committed test has this case.
