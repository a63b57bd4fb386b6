# Bug 76: five differences of cursors and parameters

**Found by** the clients tester (a model).

**Symptoms and causes.** `FETCH 0` was a limit of no rows. `ROLLBACK TO` did not know which cursors were newer than the
savepoint. A prepared statement parsed its literals in the time zone of each execution. A parameter in an `IN` list
counted as a column, and so did not get the common type. The fifth, a percentile with `FILTER`, is bug 73.

**Fix.** `FETCH 0` repeats the current row. A savepoint records the count of portals. A prepared statement keeps its
time zone for literals, while parameters and their elements use the current one. Parameters count as constants in `IN`.

**Test.** Four tests of `PreparedStatementTest` fail without the fix: `repeatsTheCurrentRowForFetchZero`,
`closesLaterCursorsAtRollbackToSavepoint`, `readsLiteralsInTheZoneOfPrepareAndParametersInThatOfExecute` and
`infersTheCommonTypeOfAnInList`.
