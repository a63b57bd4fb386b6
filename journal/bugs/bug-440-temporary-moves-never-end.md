# Bug 440: temporary moves never ended

**Found by** the developer of the fix of bug 411 (a model), on the model of `MoveSpaceTest`. It was not run on real processes.

**Symptom.** Five workers that were 64% full replaced a dead one. Sections still moved after 200 rounds.

**Cause.** A worker wrote its own returning sections and another worker's temporary ones to one file. When the temporary
ones left, that file was too large to rewrite, and needed temporary moves in turn.

**Fix.** A substitute's copies have their own requests, and so their own files, which are deleted whole.

**Cost.** Up to two requests in place of one, for each load and target in a round.

**Test.** `MoveSpaceTest.temporaryCopiesLeaveNoSparseFileOnTheirSubstitutes`. Of 570 modeled replacements, with 3 to 5
workers, 1 to 9 loads and disks 60 to 97% full, 16 did not end before this fix, and none after it.

**Since then,** holes have replaced the temporary moves and their tests ([bug 441](bug-441-large-file-keeps-unused-space.md)).
