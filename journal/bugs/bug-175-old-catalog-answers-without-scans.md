# Bug 175: a rolled-back catalog answered queries without scans

**Found by** the tester (a model) who tried to break the fix of [bug 84](bug-084-rolled-back-catalog-answers.md).

**Symptom.** A view of constants had its old value, and `system.loads` and `information_schema.tables` lacked commits.

**Cause.** Only a table scan checked for a rollback.

**Fix.** So do the lookup of a relation's name and every system table, except `system.nodes`, `system.worker_usage`,
`system.queries` and `pg_settings`. On a verified catalog the check is a set lookup.

**Test.** `CoordinatorRollbackTest.oldCatalogNeverAnswersWhileItsWorkersReturn` fails without the fix.
