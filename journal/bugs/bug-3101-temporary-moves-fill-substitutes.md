# Bug 3101: temporary moves filled their substitutes needlessly (open)

**Found by** an independent tester (a model), in the unreleased fix of [bug 1411](bug-1411-large-old-files-without-holes.md). No rows are lost.

**Symptom.** Without holes, the added workers of a resize were up to 97% full for a while, so loads could fail.

**Cause.** `TemporaryMoves` freed a file of every full worker at once, and each round gave them 80% of the space that remained.

**Fix.** The moves leave each substitute a fifth of its capacity. If no file can be freed that way, one file at a time may take that space.

**Test.** `MoveSpaceTest.temporaryMovesLeaveSpaceForLoadsIfFilesCanTakeTurns`. In its model the least free space rose from 10% to 26%, and from 9% to 16%.

**Cost.** Such a resize takes up to three more rounds in that model.

**Limit.** Three of the model's eight cases need that space, and still leave 10%, 7% and 1%. Their old workers are at least 90% full, and
without it the resize would never end: a file without holes is freed only when its remaining sections are elsewhere, and the substitutes have no other space for them.
No further fix was tried. `MoveSpaceTest.temporaryMovesLeaveSpaceForLoadsIfOneFileNeedsThatSpace` is the expected failure.
