# Bug 92: an open `DELETE` or `UPDATE` stopped all merges of its table

**Found by** its author (a model), and admitted in [row-changes.md](row-changes.md).

**Symptom.** While a transaction with a row change stayed open, the table's new loads were never merged.

**Cause.** The catalog knew that a deletion load ran, but not which loads it marks, so it rejected every merge.

**Fix.** When a row change has run for long, the leader asks its coordinator which loads it has marked, or under
`REPEATABLE READ` may still mark. It merges the others, and the entry names the deletion loads that it does not affect.
A wrong answer here could not lose data: a commit fails if a load that it marks is gone.

**Limit.** A statement that is still running delays all merges of its table until it ends, and so does an unbroken
series of them in one transaction. A tester (a model) saw the failed attempts delay the merges of other tables, which
reached 128 loads. Such attempts now take at most a tenth of the time; that case was not measured again.

**Constant row changes** alternate with merges as before. The test of that,
`RowChangeMaintenanceTest.constantUpdatesOfDifferentRowsNeitherFailNorStarveCompaction`, passed twice on 32 cores with a
load average above 100.

**Cost.** `CompactLoads` has one more field in catalog format 5.

**Test.** `CompactionIsolationTest.openUpdateDelaysNoMergeOfOtherLoads`.
