# Bug 3700: the backlog of audit rows outlasted a disk's stall

**Found by** an independent tester (a model), in the fix of [bug 3462](bug-3462-audit-waits-add-up.md). No release has it.

**Symptom.** With eight sessions running DDL, a kill 42 s after a stall of 4 s lost 20,073 of 48,580 audit rows.

**Cause.** Statements skipped their wait after any wait had timed out. That built a backlog, on which the next wait timed out too, although the disk was healthy.

**Fix.** A wait is skipped only while the running write is older than the timeout, and only for the first 512 pending rows.

**Test.** `AuditDurabilityTest.statementsWaitAgainOnceTheStalledWriteHasEnded` fails with the earlier rule. The tester's script passes. The bound of 512 has no test.

**Cost.** Past 512 rows, each waits 2 s again. The rows that are acknowledged while those 512 are written can still be lost in a crash.
