# Bug 2303: one user's drops release another user's table

**Found by** a model's reading of the manual (K3), and reproduced by an independent tester (a model) on ded4da57.

**Symptom.** A user without any grant creates and drops 1,100 empty tables, and the administrator's dropped table is released.

**Cause.** The limits on dropped tables and on space released the oldest of the whole cluster. Those on loads and sections took the
largest table, so many small tables displaced a larger one.

**Fix.** `ReleasePlan.releaseExcess` serves all four limits, and takes from the owner with the largest total. Among that owner's dropped tables,
those without files go first. The limit on commits is for each table, so it needed no change.

**Test.** `ReleasePlanTest.manyDropsOfOneOwnerReleaseItsOwnEmptyTables` and `manySmallTablesOfOneOwnerDoNotDisplaceAnotherOwnersTable`.

**Cost.** None. Live rows and temporary files have no quota by owner, so a user who fills a disk with them still causes a release.
