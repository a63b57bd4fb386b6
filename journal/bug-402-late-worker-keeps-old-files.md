# Bug 402: a late worker keeps its files of 7026cb3

**Found by** the tester of the recovery fixes (a model).

**Symptom.** A worker that starts after the upgrade has rewritten all loads never frees its old files.

**Cause.** The fix of bug 84 has no load left to compare, so the files may be another cluster's.

**Open.** A fix needs a stored fingerprint of the rewritten loads, and was not tried. The fix of bug 84 stays, because
deleting the files could lose data.

**Test.** `LegacyLoadComparisonTest.collectsTheRewrittenLoadsOfALateWorker` is expected to fail.
