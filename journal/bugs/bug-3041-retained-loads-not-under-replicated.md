# Bug 3041: `under_replicated_load_count` omitted retained loads

**Found by** an independent tester (a model).

**Symptom.** A worker is lost after a `TRUNCATE`. The operator waits until the column is 0, and replaces another worker's disk. The retained rows are lost.

**Cause.** `SystemTables` counted only a table's current loads, and a dropped table has no row in `system.tables`. Repair copies retained loads last.

**Fix.** The column counts a table's retained loads too. `system.retention` has the same column for retained loads, which covers dropped tables, and
the manual's query reads both.

**Test.** `UndoTest.retainedLoadsOnAFailedWorkerCountAsUnderReplicated`.

**Cost.** `SELECT * FROM system.retention` has one more column. Stored views keep theirs.
