# Bug 442: the move of a skewed bucket filled its target's disk

**Found by** the developer of the fix of bug 283 (a model), who recorded it as a limit.

**Symptom.** On the model of `MoveSpaceTest`, a retirement ordered a copy that exceeded the target's free space.

**Cause.** Moves took each section for as large as its load's mean section.

**Fix.** The inventory has the size of each section, and all decisions on the space of moves and repairs use it.

**Cost.** Eight more bytes for each section in an inventory.

**Test.** `MoveSpaceTest.moveOfASkewedBucketWaitsForItsOwnSize`.
