# Bug 3: empty coordinators truncated the restored logs

**Found by** the operator tester (a model).

**Symptom.** All coordinators started on empty directories and were restored one at a time. Each restored log was cut
back, and the catalog was lost.

**Cause.** The empty coordinators elected a leader but committed no catalog entry. Their empty history was a prefix of
every other one, so a restored member followed that leader. Ratis does not store its commit index, and so truncated
committed entries.

**Fix.** `HistoryGuard` derives a lower bound of the commit index from the saved history, and refuses an append that
would replace an entry up to it. A member whose log has only the entries of elections discards it when a peer starts
with a catalog, so restoring one directory is enough. Coordinators on a backup are kept apart as in [bug
21](bug-021-coordinator-serves-another-history.md).

**Rejected.** Letting empty coordinators commit an entry would also keep the logs apart, but the operator would then
have to empty them again to recover from one surviving directory.

**Cost.** None measured. An append makes one more comparison for each entry.

**Test.** `HistoryGuardTest`: `membersThatStartedEmptyCopyTheFirstRestoredCatalog`, `leaderNeverReplacesACommittedEntry`
and `rolledBackMembersKeepOffTheLogsThatAreRestoredOneAtATime`. The script fails at 259d100 and passes now.
