# Bug 3724: `REFRESH` gave 40001 after a concurrent drop of an unused column

**Found by** an independent tester (a model), who read the fix of 3603. No release has the bug.

**Symptom.** A transaction queried a table, or refreshed a view of it. Another dropped a column that no view uses. The next `REFRESH MATERIALIZED VIEW` failed.

**Cause.** `ShiftedColumns` took the refresh for a load that names the view's tables. But a stored query keeps its columns when others move.

**Fix.** It ignores the reads of `REFRESH`.

**Test.** The case with `REFRESH` of `ConcurrentDefinitionTest.commitsBesideAnIndependentChange`.

**Cost.** None.
