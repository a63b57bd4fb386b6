# Bug 3141: a full catalog refused UNDROP TABLE

**Found by** an independent tester (a model), in the unreleased work.

**Symptom.** With the catalog at its limit, `UNDROP TABLE` gave 54000. The error advised a lower `trivet.retention`, which would have
destroyed the table.

**Cause.** The limit of [bug 2202](bug-2202-unbounded-catalog.md) exempted the drop, but not its reversal. A dropped table already counts.

**Fix.** `CatalogSizeLimit` exempts `UndropTable`, the grants to `PUBLIC` that accompany it, and the withdrawal of a label from a dropped table.

**Test.** `CatalogLimitTest.fullCatalogAllowsUndrop`.
