# Bug 2511: a test of file deletion raced a background rewrite

**Found by** a run of the engine's tests on an overloaded host.

**Symptom.** `DiskFailureTest.aCopiedFileIsDeletedWithItsLastSection` once found a file just after its last section was deleted.

**Cause.** The test was wrong. Its first deletion starts a `FileRewriter`, whose own thread deletes the files that it holds. With a pause of
0 to 39 ms between the deletions, ded4da57 left such a file in 34 of 120 runs, and each was gone 2 s later.

**Fix.** The test waits for that thread, and still fails if any file remains.
