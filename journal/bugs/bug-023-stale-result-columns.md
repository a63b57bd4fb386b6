# Bug 23: a prepared statement kept stale column names

**Found by** the clients tester (a model).

**Symptom.** After DDL, a prepared `SELECT *` returned values under other columns' names. After `ADD COLUMN`, pgjdbc
failed for ever.

**Cause.** Only the type OIDs were compared. The error lacked the routine name by which pgjdbc decides to prepare again.

**Fix.** Names and modifiers are compared too, and the error names `RevalidateCachedQuery`. A folded parameter can
change a modifier without DDL, so a differing modifier is confirmed by describing the statement again.

**Test.** All cases of `PreparedStatementTest.driverPreparesAgainAfterDdl` fail without the fix. Both scripts pass.
