# Bug 2305: a coordinator's crash lost the audit rows of DDL and grants

**Found by** a reader of the manual (a model), as the known fault K5.

**Symptom.** A crash lost the history's last 30 s, also the rows of acknowledged DDL and grants.

**Cause.** The rows were only in memory until their batch.

**Fix.** `HistoryJournal` writes the row of each successful DDL statement or grant to the coordinator's disk before the
reply, and a restart stores what is left. It stores no row
[twice](bug-2760-old-disk-repeats-audit-rows.md). A batch for each statement was rejected, because DDL would then need two workers and three more catalog entries.
A crash still loses other statements, and DDL that it interrupts between its commit and its reply. The rows are also
lost with the coordinator's disk, or if that takes over 2 s to write them. The start and end of its transaction were not
journaled at first ([bug 2685](bug-2685-history-lacks-rollback-after-a-crash.md)).

**Test.** `AuditDurabilityTest.acknowledgedGrantSurvivesAPowerLoss` and `crashAfterTheCommitOfABatchStoresNoRowTwice`.

**Cost.** Two syncs on the coordinator for each DDL statement or grant.
On a busy host, with this version and ded4da57 side by side, three runs of 100 `COMMENT` statements took 66, 52 and 55 ms
for each, against 56, 44 and 40 ms. A `GRANT` followed by `SIGKILL` lost its row only on ded4da57.
