# Bug 620: on nearly full disks, one replacement does not restore every second copy

**Found by** the developer who tightened `MoveSpaceTest` (a model), on its model. It was not run on real processes.

**Symptom.** A worker dies, repair fills the others, and one empty worker of the same size is added. With 3 to 5 workers that were
82 to 90% full or more, some sections keep one copy, and workers stay `catching_up`.

**Cause.** Each round planned moves for balance beside the repairs, load by load. The moves filled the new worker with third
copies, whose old bytes stayed in files that no worker had room to rewrite ([bug 441](bug-441-large-file-keeps-unused-space.md)).

**Fix.** A round plans no move for balance while any repair has an intact source and a writable target.

**Rejected.** Letting moves take the space that was reserved for rewrites ended with more single copies on the model. Holding the moves
until *every* section has two copies was not tried: one section beyond repair would stop all resizing for good.

**Cost.** A resize pauses during a repair. The repairs of loads that are in no table hold no moves.

**Test.** `MoveSpaceTest.replacementOfANearlyFullWorkerRestoresTwoCopies`, which this fix passes without that of bug 441.
