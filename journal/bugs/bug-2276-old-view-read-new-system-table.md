# Bug 2276: an old view read a new system table in place of its own table

**Symptom.** After an upgrade, a view of a user's table `pg_stat_activity` returned the cluster's sessions. An independent
tester, which is a model, found it.

**Cause.** A view tried `pg_catalog` before its dependencies, and that had gained tables.

**Fix.** A view sees only the system tables of its own catalog format, as in [bug
2142](bug-2142-old-view-saw-new-system-columns.md).

**Test.** `LegacyViewTest.viewSeesTheSystemTablesOfItsRelease`.

**Cost.** None.
