# Bug 411: replacing a dead worker leaves the other disks full

**Found by** the tester of the storage fixes (a model).

**Symptom.** One of three workers that were 73% full died and was retired. After an empty one was added, the other two
stayed 98% full, and loads failed with 53100.

**Cause.** Repair fills them, so they cannot rewrite their files. `TemporaryMoves` needs a worker that lacks the
sections and has room for them, and the only new one already has its share.

**Open.** No fix was tried.

**Test.** `MoveSpaceTest.replacementOfADeadWorkerRelievesTheFullOnes` is expected to fail.
