# Bug 620: on nearly full disks, one replacement does not restore every second copy

**Found by** the developer who tightened `MoveSpaceTest` (a model), on its model. It was not run on real processes.

**Symptom.** A worker dies, repair fills the others, and one empty worker of the same size is added. With 3 to 5 workers that were
82 to 90% full or more, some sections keep one copy, and workers stay `catching_up`.

**Cause.** Probably that of bug 441: sections that have moved away keep their space in files that no worker has room to rewrite, so
the disks are full before every section has two copies.

**Open.** Only the last attempt of bug 441 was tried, and it made this worse. Holding back all moves for balance until every section
has two copies is untried.

**Test.** `MoveSpaceTest.replacementOfANearlyFullWorkerRestoresTwoCopies` is expected to fail.
