# Bug 401: a worker on its own disk of 7026cb3 stayed `foreign`

**Found by** the tester of the recovery fixes (a model).

**Symptom.** After the upgrade had rewritten all loads, a worker that returned with its old disk never caught up.

**Cause.** The fix of bug 84 took a directory without any expected load for another cluster's.

**Fix.** Before a worker first deletes a load of that release, it stores the checksums of all their sections in
`legacy-checksums`. A returning directory is compared with those of all running workers. Admitting it with its files
preserved was tried first, but that admitted another cluster's directory too. The catalog would have had to keep a
checksum for each bucket of each load for ever.

**Cost.** One small file on each upgraded worker. A disk whose loads 7026cb3 or 259d100 had all replaced is still
`foreign`, because those releases kept nothing to compare it with.

**Test.** `LegacyDirectoryTest.oldDiskCatchesUpAndIsCollectedAfterAllLoadsWereRewritten` and
`LegacyLoadComparisonTest.recognizesAnOldDiskWhoseLoadsHaveAllBeenRewritten`. The tester's script passes.
