# Bug 532: a missed drop was taken for a restore

**Found by** the tester (a model) who tried to break the fix of [bug 280](bug-280-running-coordinator-deletes-restored-files.md). No release had it.

**Symptom.** Two of four workers were down during a drop, and a third then died. The two never deleted a file again, and
all reads gave 55000 once the third was retired or replaced.

**Cause.** The catalog did not say which workers had confirmed a removal, so the loss of one looked like a restore of
the others.

**Fix.** It names them. A restore is assumed only if one of those runs on an older disk that is not empty, and
considered possible only until those that are down have substitutes.

**Test.** `ForeignDirectoryTest.missedRemovalAndALostDiskAreNoSignOfARestore`. The tester's script passes.
