# Bug 28: a join that spilled text ended large workers

**Found by** the size tester (a model).

**Symptom.** Both workers of 3 GB exited with `OutOfMemoryError` in a join of 28M rows with 194 characters each.

**Cause.** An eviction copies seven eighths of a table's strings to new pages and releases the old ones as it goes. The
cursor that read them had its own array of all pages, so none became garbage until the end. Small workers hid it: their
heap is 1.7 times `memory_bytes`.

**Fix.** The cursor of a drain gets only its own lane's pages, and drops each when the lane releases it. Dropping only
the released ones would not have sufficed, because each lane's cursor also held the other lanes' pages. Bug 29 describes
the check of the real heap that backs this up.

**Test.** `WorkerHeapLimitTest.joinSpillsABuildSideWithText`, on a worker whose heap has a large one's ratio to
`memory_bytes`. Without the fix that worker exits.
