# Bug 182: `EXECUTE` returned reordered columns after DDL

**Found by** a tester of these fixes (a model).

**Symptom.** A client that reads by index got swapped values, where PostgreSQL gives 0A000.

**Cause.** The fix of bug 23 checked only portals of the extended protocol.

**Fix.** `EXECUTE` runs the same check.

**Test.** `PreparedStatementTest.refusesSqlExecuteAfterItsColumnsHaveChanged` fails without the fix. The script passes.
