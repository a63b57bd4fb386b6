# Bug 2065: the result cache and REFRESH missed a deletion after exactly 1,023 loads

**Found by.** Independent testers, which are models.

**Symptom.** One transaction updated and inserted rows. After 1,023 more loads, a cached query and a refreshed materialized view had the
rows from before the `UPDATE`, and later appends kept the error.

**Cause.** `AppendLog` keeps 1,024 loads, so it can drop only some loads of one commit. It inferred deletions from the row count, and the
dropped load of the `UPDATE` had as many rows as the `UPDATE` had deleted.

**Fix.** `LoadEdits`, the only place that removes a table's rows, empties the log. The row count now only detects a dropped load, which has
at least one row. `PlanFingerprint` has a version, so no state that ded4da57 stored is found: the first refresh after the upgrade is `full`,
and repairs a view that this or any other wrong answer has affected.

**Test.** `AppendLogTest.commitThatLoadsAndDeletesIsNeverAnAppend`. `StoredClusterTest.refreshesItsMaterializedViewsInFull` shows that old
states are not reused.

**Cost.** One full refresh of each materialized view. Until then it covers no query.
