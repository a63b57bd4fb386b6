# Bug 562: a missed start is taken for a restore

**Found by** the tester (a model) who tried to break the fix of bug 532.

**Symptom.** Two of four workers were down during a restart of all coordinators and a drop, and a third then died. When
the two returned, all reads gave 55000, also after the third was retired.

**Cause.** Only one running worker knew of the confirmed start, as after the restore of bug 281.

**Fix.** A worker that took no part in the last removal is not foreign if all members that did are running and intact.
So the refusal ends once the dead worker is retired or replaced.

**What remains.** Until then the refusal stays, because the dead worker may have been restored too. The tester's script
fails on that first read.

**Test.** The second case of `ForeignDirectoryTest.missedRemovalAndALostDiskAreNoSignOfARestore`.
`RestoredWorkersTest.workerThatMissedAStartIsNotForeignWhileAnotherIsDown` is an expected failure.
