# Bug 2685: after a crash, the history has DDL without its COMMIT or ROLLBACK (open)

**Found by** an independent tester, which is a model. The fix of bug 2305 caused it.

**Symptom.** After `BEGIN`, `DROP TABLE sales`, `ROLLBACK` and a coordinator's crash, the history had a finished `DROP TABLE` and
neither of the other rows. That is also the trace of a committed drop, but the table existed. Only the history is affected.

**Cause.** `HistoryJournal` gets only the statements that call `QueryRecord.markAudited`. The start and end of their transaction stay
in memory until the next batch.

**Fix.** None was attempted, for lack of time to test it. Journaling the end alone is not enough, because a crash inside the
transaction leaves the same trace; the `BEGIN` must be journaled with the first DDL statement. The fix of bug 2305 stays, since the
old bug was worse: a crash lost the rows of committed DDL and grants.

**Workaround.** For DDL of the last 30 s before a crash, check in the catalog whether it lasted.

**Test.** `AuditDurabilityTest.rollbackOfDdlSurvivesAPowerLoss`, an expected failure.
