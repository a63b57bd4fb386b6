# Bug 3124: rolled-back writes of a very large batch were finished in the history

**Found by** a reader of the fix of bug 2724 (a model).

**Symptom.** After the rollback of an implicit transaction, its writes beyond 8 MB of entries were `finished`: from about 15,000 short statements, or 460 long ones.
Only a row `ROLLBACK` with their count showed the outcome.

**Cause.** The entries waited in the session's memory, and then all entered the history's buffer at once, so they needed a bound.

**Fix.** `PendingEntries` writes each 256 KB of entries to the `HistorySpool` on the coordinator's disk. After the outcome, the history's writer
moves the files into its buffer as that has room.

Open transactions must not fill the catalog's disk. So the spool refuses entries beyond `trivet.query_history_max_bytes`, at which the history deletes rows anyway,
and on a disk that is nearly full, failed or stalled. Only then do writes keep their own outcome, as in a block, with the row `ROLLBACK`.

**Test.** `HistoryFiguresTest.rollbackOfManyWritesShowsInTheHistory`, whose case with long statements had expected the symptom.
`commitOfManyWritesShowsInTheHistory` and `rollbackRowCountsTheWritesBeyondTheSizeLimit` cover the other paths.

**Cost.** One unsynced file for about every 450 writes of an implicit transaction, after its first 700.
