# Bug 401: a worker on its own disk of 7026cb3 stays `foreign`

**Found by** the tester of the recovery fixes (a model).

**Symptom.** After the upgrade has rewritten all loads, a worker that returns with its old disk never catches up.

**Cause.** The fix of bug 84 takes a directory without any expected load for another cluster's.

**Open.** Admitting it with its files preserved was tried. Another cluster's directory was then admitted too, which
`ForeignDirectoryTest` forbids. As with bug 402, only a stored fingerprint of the rewritten loads can tell them apart.

**Test.** `LegacyLoadComparisonTest.admitsAnOldDiskWhoseLoadsHaveAllBeenRewritten` is expected to fail.
