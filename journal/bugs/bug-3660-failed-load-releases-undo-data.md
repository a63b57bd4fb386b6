# Bug 3660: a load that keeps few or no rows releases the undo data (open)

**Found by** an independent tester (a model), on real processes. It is the remainder of [bug 3441](bug-3441-spilling-query-releases-undo-data.md).

**Symptom.** A `READ ONLY` user's `CREATE TEMPORARY TABLE AS` without a join condition failed with 53100, and another user's dropped table was released.
So it was by a load with `LIMIT 10 OFFSET 50000000`, which succeeded.

**Cause.** The stored result of every loading statement counted as used space. It is complete before the load starts, and precedes `OFFSET` and `LIMIT`.

**Fixed part.** That result counts as free, like a spill, if the statement has `OFFSET` or `LIMIT`, or inserts into a temporary table.
`EarlyReleaseTest.onlyTheResultOfAWritingStatementIsALoadInput` shows it. The cost: such a statement fails with 53100 if its result exceeds the free space.

**Open.** A load that needs the space of retained data and then fails or rolls back has still caused the release. No fix exists while loads
may use that space: the outcome is unknown when the space is needed, and the retained files must be deleted before it is known.
The stored rows of a temporary table, and the result of an `UPDATE` or `DELETE` of one, also count as used. No fix was attempted for those:
counting them as free needs a bound on temporary tables, or an idle session would fail every load, as in [bug 3662](bug-3662-idle-cursors-fail-loads.md).

**Test.** `EarlyReleaseTest.loadThatRollsBackReleasesNothing`, an expected failure.
