# Bug 35: a view of the column catalog ended its coordinator

**Found by** the isolation tester (a model).

**Symptom.** After `CREATE VIEW ... FROM information_schema.columns`, each query of that table ended its coordinator.

**Cause.** Listing the columns binds each view for its types, and binding this one listed the columns again.

**Fix.** A binding that is only for types takes system tables as empty.

**Test.** `ViewMetadataTest.viewOfTheColumnCatalogDescribesItself`.
