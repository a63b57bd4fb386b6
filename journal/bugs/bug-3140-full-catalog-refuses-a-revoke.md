# Bug 3140: a full catalog refused a REVOKE

**Found by** a developer (a model), in the unreleased work, while fixing [bug 3004](bug-3004-full-catalog-stops-the-history.md).

**Symptom.** With the catalog at its limit, the first `REVOKE` on an object gave 54000. It stores the grants that were implicit.

**Cause.** Each revocation is accompanied by `ObjectEdit.CountRevocation`. That was not exempt from the limit, so neither was its entry.

**Fix.** It is exempt.

**Test.** `CatalogLimitTest.fullCatalogAllowsARevokeThatAddsBytes`.
