# Bug 1411: without holes, large files of 4b242d6e keep full workers full (narrowed)

**Found by** the model-labelled [review of replaced tests](../replaced-tests.md), as a regression from 4b242d6e. No rows are lost.

**Symptom.** With one file for each load and worker, as in 4b242d6e, and without holes, added workers freed no space on full ones. Started
with such files, 13 cases of `MoveSpaceTest` kept a sparse file or never finished their moves.

**Cause.** A rewrite needs room for a file's remaining sections, and 483b29c0 deleted the temporary moves that made room.

**Fix.** A worker reports the bytes of a file that holes could not free. If no such rewrite fits the worker, `TemporaryMoves` moves the file's
sections to substitutes, and they return once it is deleted. Every section keeps two copies. Where holes work, nothing changes.

**Still open** if no substitute has room. Three of those cases end so, with two copies of every section. 4b242d6e's assertions fail for two of them: one was
its expected failure of bug 441, and it passed the other, three workers that are 73% full and replace a dead one. There, the only worker with space already has the other copy
of half of the sections. 4b242d6e revived their deleted bytes in the third worker's file. That was not rebuilt: it would race with the tombstones, and could lose a confirmed
copy to save space. Reserving space for the pending rewrites, as 4b242d6e also did, was tried and freed none of the three.

**Test.** `ResizeTest.addedWorkersFreeTheSpaceOfFullOnesWithoutHoles`, and in `MoveSpaceTest` `addedWorkersFreeTheSpaceOfUnboundedFiles` and
`replacementFreesTheSpaceOfUnboundedFiles`. `unboundedFilesAreFreedAlthoughNoSubstituteHasSpace` is the expected failure.

**Cost.** A field in each file's inventory. Such sections are copied twice, at the rate of a move.
