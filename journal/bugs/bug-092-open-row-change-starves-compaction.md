# Bug 92: an open `DELETE` or `UPDATE` stopped all merges of its table

**Found by** its author (a model), and admitted in [row-changes.md](../row-changes.md).

**Symptom.** While a transaction with a row change stayed open, the table's new loads were never merged.

**Cause.** The catalog knew that a deletion load ran, but not which loads it marks, so it rejected every merge.

**Fix.** When a row change has run for long, the leader asks its coordinator which loads it has marked, or under
`REPEATABLE READ` may still mark. It merges the others, and the entry names the deletion loads that it does not affect.
A wrong answer here could not lose data: a commit fails if a load that it marks is gone.

An unbroken series of row changes in one transaction still defeated every merge, because the leader asked only before
the merge. It now asks again while it waits for a row change that it does not know (`UnaffectedRowChanges`). Once a
transaction's first row change has run for long, its further ones wait for a new compaction, as those of other
transactions do. That leaves the merge a gap in which to commit.

**A running statement** blocked every merge of its table too. It can mark only the loads of its snapshot, and under `REPEATABLE READ` the
merges of those that committed before it began. Its coordinator now reports these as candidates. Once the statement has run for long, the leader
merges the other loads. A young statement's candidates are ignored, or a series of them would cover every load at all times.

**Waiting.** Beside a long statement or transaction, a merge waits 10 s for a statement that may mark its sources. A first version waited only about 1.5 s, and its test took up to 24 s on a saturated machine.
A tester (a model) saw failed attempts delay the merges of other
tables, which reached 128 loads. Such attempts now take at most a tenth of the time; that case was not measured again.

**Constant row changes** alternate with merges as before. The test of that,
`RowChangeMaintenanceTest.constantUpdatesOfDifferentRowsNeitherFailNorStarveCompaction`, passed twice on 32 cores with a
load average above 100.

**Cost.** `CompactLoads` has one more field in catalog format 5, and the reply to the leader one more in node protocol 5. A later row change of a transaction can wait for a
compaction for 2 s, or up to 30 s behind hundreds of small loads.

**Tests.** `CompactionIsolationTest.openUpdateDelaysNoMergeOfOtherLoads`. For the series,
`continuousUpdatesOfOneTransactionStarveNoMerge` and `laterUpdateOfAnOpenTransactionAbortsOnlyAMergeOfItsRows`, which both
failed without the fix. The latter's slow case fails without the wait of 10 s. It replaces a series of deletes of 3 s
each, which passed by chance without that wait.

`runningUpdateDelaysNoMergeOfLaterLoads` was the expected failure for a running statement.
`runningUpdateProtectsAMergeOfTheRowsOfItsFixedSnapshot` covers the merges under `REPEATABLE READ`.
