# Bug 411: replacing a dead worker left the other disks full

**Found by** the tester of the storage fixes (a model).

**Symptom.** One of three workers that were 73% full died and was retired. After an empty one was added, the other two
stayed 98% full, and loads failed with 53100.

**Cause.** Repair fills them, so they cannot rewrite their files. `TemporaryMoves` needs a worker that lacks the
sections and has room for them. For a section that the new worker already has, only the other full one is left.

**Fix.** That full worker still has the section's bytes, in a file that it cannot rewrite either. A worker now lists such
deleted sections, and a copy restores one in place after it has verified every checksum. `TemporaryMoves` uses them if no
worker has room. One file is then deleted, and its space lets the others be rewritten.

**Cost.** A worker keeps the indexes of deleted sections in memory, within its accounting, until their file is gone.

**Rejected without a trial.** Planning the temporary moves before the surplus copies are deleted: the choice must then be
right in the first round, and repairs can take the space afterwards.

**Tests.** `MoveSpaceTest.replacementOfADeadWorkerRelievesTheFullOnes` and
`LowFreeSpaceTest.copyRestoresADeletedSectionInPlaceUnlessItIsDamaged`. Bug 441 is the case that remains.

**Since then,** holes have replaced the temporary moves and their tests ([bug 441](bug-441-large-file-keeps-unused-space.md)).
