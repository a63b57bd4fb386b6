# Bug 402: a late worker kept its files of 7026cb3

**Found by** the tester of the recovery fixes (a model).

**Symptom.** A worker that started after the upgrade had rewritten all loads never freed its old files.

**Cause.** The fix of bug 84 had no load left to compare, so the files might have been another cluster's.

**Fix.** That of [bug 401](bug-401-old-disk-stays-foreign.md).

**Test.** `LegacyLoadComparisonTest.collectsTheRewrittenLoadsOfALateWorker`. The tester's script passes.
`ForeignDirectoryTest.unusedFilesOfAnEarlierReleaseAreKeptAcrossRestarts` asserted this bug, since it used the cluster's
own directory. It now makes the same assertions about another cluster's.
