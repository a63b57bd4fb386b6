# Bug 3060: a second long `UPDATE` stopped all merges of its table

**Found by** an independent tester (a model), as a remainder of [bug 92](bug-092-open-row-change-starves-compaction.md). No rows are lost.

**Symptom.** A long `UPDATE` runs, and a second one starts. No load of the table is merged for about 100 s, so it passes 128 loads, and its inserts are delayed.

**Cause.** A merge waited 10 s for the second statement, which might mark its sources, and failed. `Compactor` then excluded the table for nine times that wait,
although the next attempt would have avoided the statement's loads.

**Fix.** Only the second failure in a row delays the table. Giving up as soon as the statement is long was rejected, because such a statement often marks no source.

**Test.** `CompactionIsolationTest.mergeThatASecondLongUpdateHasAbortedDelaysNoMergeOfLaterLoads`.

**Cost.** A series of long statements on one table can delay the merges of other tables by 10 s for each statement.
