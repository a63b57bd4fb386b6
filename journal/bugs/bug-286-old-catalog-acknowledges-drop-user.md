# Bug 286: a rolled-back catalog acknowledged `DROP USER IF EXISTS`

**Found by** the tester of the operator's tools (a model).

**Symptom.** The old catalog lacked the user, who could log in after the newest one was restored. `CREATE TABLE IF NOT
EXISTS` and `withdraw_load` also answered from the old catalog.

**Cause.** A statement without changes commits nothing, and so missed the commit's check for a rollback.

**Fix.** `StatementExecutor` checks before all DDL and before a withdrawal. Logins stay unchecked, because the remedies
need one.

**Test.** `CoordinatorRollbackTest.oldCatalogNeverAnswersWhileItsWorkersReturn`. It fails without the fix. The tester's
script passes.
