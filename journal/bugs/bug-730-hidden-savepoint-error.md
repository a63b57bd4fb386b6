# Bug 730: a transaction ended without an error, and stored nothing

**Found by** the clients tester (a model). 259d100 has it too.

**Symptom.** psycopg's nested `transaction()` blocks, one for each row, with bad rows caught. If the last row was bad, the
outer block returned normally, and none of the good rows was stored.

**Cause.** `ROLLBACK TO SAVEPOINT` across a write is refused. psycopg only logs a rollback's error, and does not read
the tag `ROLLBACK` with which a failed block answers `COMMIT`.

**Fix.** If `SAVEPOINT`, `RELEASE` or `ROLLBACK TO` has failed in a way that PostgreSQL lacks, `COMMIT` rolls back and
raises that error. That also covers a revoked user, and a combined load that fails when a savepoint command finishes it.
Undoing single writes would be a new feature.

**Test.** `TransactionTest.commitReportsARefusedRollbackToSavepoint` fails without the fix. The tester's script passes.
