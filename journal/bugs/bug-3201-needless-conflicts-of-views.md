# Bug 3201: the fixes of bugs 3021, 3022 and 3027 caused needless conflicts

**Found by** an independent tester (a model). No release has this.

**Symptom.** A `REVOKE`, change of owner or drop of a view gave 40001 beside `ADD COLUMN` of its table. So did a rename beside `GRANT ... WITH GRANT OPTION`,
and a refresh from an old snapshot whose owner lacks `USAGE` on the source.

**Cause.** `SameRelation` compares pinned column counts. A grant with its option is another record. `LaterGrants` compared a materialized view with its query.

**Fix.** `KnownRelation` compares queries as `KnownDependents` does; `SameRelation` remains for released logs. The other two comparisons are corrected.

**Test.** Four cases of `ConcurrentDefinitionTest.commitsBesideAnIndependentChange`, and `PrivilegeTest.oldSnapshotRefreshesAViewWhoseOwnerLacksUsageOfTheSource`.

**Cost.** A new precondition in catalog format 7.
