# Bug 3660: a load that keeps few or no rows releases the undo data

**Found by** an independent tester (a model), on real processes. It is the remainder of [bug 3441](bug-3441-spilling-query-releases-undo-data.md).

**Symptom.** A `READ ONLY` user's `CREATE TEMPORARY TABLE AS` without a join condition failed with 53100, and another user's dropped table was released.
So it was by a load with `LIMIT 10 OFFSET 50000000`, which succeeded.

**Cause.** The stored result of every loading statement counted as used space. It is complete before the load starts, and precedes `OFFSET` and `LIMIT`.

**Fix.** [Nothing is released early](../retained-space.md). No fix exists while loads may use the space of retained data: their outcome is unknown
when they need it. A first, partial fix counted the result as free if the statement had `OFFSET` or `LIMIT`, or filled a temporary table; it is deleted.

**Test.** `RetainedSpaceTest.loadThatRollsBackReleasesNothing`, which was an expected failure, and `temporaryTablesLeaveSpaceForLoads`.

**Cost.** A load fails with 53100 beside retained data, until an operator releases that.
