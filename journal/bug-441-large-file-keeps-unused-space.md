# Bug 441: a file keeps its unused space if no worker has room for its sections

**Found by** the developer of the fix of bug 282 (a model), who recorded it as a limit.

**Symptom.** On the model of `MoveSpaceTest`, one file fills 73% of each of three disks. After a dead worker's replacement,
a quarter of one file stays unused, and the move does not end. Every section has two copies.

**Cause.** A file is freed only as a whole, so its remaining sections need room somewhere at one time. A real file holds
256 MB of input, or an eighth of `memory_bytes`, so this needs disks with hardly more free space than that.

**Open.** The fix of bug 411 was the attempt. With one file for each disk, three modeled workers now recover up to 70%
full; with five files, up to 84%. Freeing part of a file would need holes, which the JDK cannot punch, and a durable record
of the deleted sections.

A second attempt let moves take the space that a worker reserves for a rewrite that does not fit anyway. On the model, more moves
ended, but this case kept its unused space, and more cases ended with single copies (bug 620). It was discarded.

**Test.** `MoveSpaceTest.fileThatFillsMostOfEveryDiskIsFreed` is expected to fail.
