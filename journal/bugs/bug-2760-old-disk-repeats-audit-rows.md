# Bug 2760: a coordinator with an old disk stored rows of DDL twice

**Found by** an independent tester (a model), in the fix of bug 2305. No release has the bug.

**Symptom.** A coordinator restarted from a copy of its disk that was taken within 30 s after five grants. The history then had ten rows for them.

**Cause.** The journal's file `batch` said which entries were stored, but it was as old as the entries.

**Fix.** The stored history decides. A coordinator with leftover entries aborts its earlier batches, and queries the history for their ids
and start times. The file `batch` is gone. If the query fails, the leftovers wait, and new rows are stored meanwhile.

**Test.** `AuditDurabilityTest.oldDiskStoresNoRowTwice`.

**Cost.** One scan of the history after a start with leftovers. Each batch saves two syncs.
