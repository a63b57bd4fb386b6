# Bug 562: a missed start is taken for a restore

**Found by** the tester (a model) who tried to break the fix of bug 532.

**Symptom.** Two of four workers were down during a restart of all coordinators and a drop, and a third then died. When
the two returned, all reads gave 55000, also after the third was retired.

**Cause.** Only one running worker knew of the confirmed start, as after the restore of bug 281.

**Fix.** A worker that took no part in a later removal is not foreign, if no worker has lost a version that it
[confirmed](bug-600-exemption-hides-a-restore.md) and at most one member that did take part is down. That one may have
been restored, but would then be a single old disk, which catches up. Reads and commits continue.

**Cost.** The returned workers keep their unused files until the dead one returns, retires or has a substitute.

**Test.** The second case of `ForeignDirectoryTest.missedRemovalAndALostDiskAreNoSignOfARestore`,
`readsContinueAfterAMissedStartWhileAnotherWorkerIsDown`, and
`RestoreDetectorTest.classifiesWorkers`.
