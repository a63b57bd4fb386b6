# Bug 3462: on a stalled disk, DDL waited 2 s for each of its audit rows

Found by an independent tester (a model), as a lead.

**Symptom.** On a coordinator with a stalled disk, `BEGIN; CREATE SCHEMA s; COMMIT` took 8 s with a `statement_timeout` of 2 s. An implicit
transaction waited 2 s for each DDL statement, although a reply should wait at most 2 s for its audit rows.

**Cause.** `HistoryJournal` waited for each row separately, also behind an earlier write that had already timed out. The waits follow the
statement's end, so `statement_timeout` does not apply.

**Fix.** No statement waits behind a write that has already taken 2 s, up to 512 rows ([bug 3700](bug-3700-audit-backlog-outlasts-a-stall.md)). The rows are still written, in order.

**Cost.** A crash just after the stall can lose the row of DDL that was acknowledged in its last 2 s, like those of the earlier DDL in it.
The first statement of a stall still waits 2 s beyond its timeout, because it has taken effect and must not fail.

**Test.** `AuditDurabilityTest.stalledJournalDelaysATransactionOnlyOnce`.
