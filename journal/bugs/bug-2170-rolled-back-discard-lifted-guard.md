# Bug 2170: a rolled-back DISCARD TEMP let a statement reach a permanent table

**Symptom.** After the leader had dropped the temporary tables of a session, `BEGIN; DISCARD TEMP; ROLLBACK` let `DELETE`
empty the permanent table of that name. An independent tester, which is a model, found it.

**Cause.** `TemporarySchema` cleared its guard at the statement, and not at the commit. A lead from reading proved true as
well: a first `CREATE TEMPORARY TABLE` that ended with 08007 never armed the guard.

**Fix.** The guard is cleared for the rest of the transaction, and for good only by its commit. That `DISCARD TEMP` counts as
a write, so no savepoint can undo it. An unknown outcome arms the guard.

**Test.** `TemporaryTableFaultTest.sessionWhoseTablesWereDroppedDoesNotReachPermanentOnes` and
`sessionWhoseFirstTableHadAnUnknownOutcomeDoesNotReachPermanentOnes`.

**Cost.** If that first commit did not apply, the session gets 55000 until `DISCARD TEMP`, because it cannot tell this from a
drop.
