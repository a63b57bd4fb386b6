# Bug 3004: a full catalog stopped the query history and the audit log

**Found by** an independent tester (a model), in the unreleased work.

**Symptom.** With the catalog at its limit, no batch of the history was stored once the open table was full. Reads of
`system.query_history` succeeded without the new rows.

**Cause.** The limit of [bug 2202](bug-2202-unbounded-catalog.md) exempted the loads of an internal table, but not its creation.

**Fix.** `CatalogSizeLimit` exempts that too. The history's retention and size limit bound the number of its tables.

**Test.** `CatalogLimitTest.fullCatalogCreatesTheTablesOfTheHistory`.
