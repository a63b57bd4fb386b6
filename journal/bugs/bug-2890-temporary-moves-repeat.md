# Bug 2890: without holes, temporary moves copied the same sections forever

**Found by** an independent tester (a model), in the unreleased fix of [bug 1411](bug-1411-large-old-files-without-holes.md). No rows are lost.

**Symptom.** Two workers were added to three that were 90% full of files of 4b242d6e. Every 12 s the leader copied about 25 sections
to substitutes, and then deleted those copies. The old files were never freed.

**Cause.** A later round records a move, and only if it chooses the same replicas. `TemporaryMoves` charged a section to a substitute
that already had its copy, so that round saw less space, and chose other substitutes or none. The model in `MoveSpaceTest` confirmed
each copy in the round that ordered it, which hid the bug.

**Fix.** A worker that has the section, or has started to copy it, is the first choice, and is not charged again.

**Test.** `MoveSpaceTest.temporaryMovesEndIfALaterRoundConfirmsTheirCopies`. Five of its cases never ended before the fix.

**Cost.** None.
