# Bug 403: one equal table let another cluster's files be deleted

**Found by** the tester of the recovery fixes (a model).

**Symptom.** Two clusters of 7026cb3 began with the same small load. A worker on the other's directory was admitted, and
its other files were deleted.

**Cause.** One matching load counted as proof for the whole directory.

**Fix.** The directory's unused loads are preserved if it lacks a load that it should have, or has one that neither the
catalog's recent loads nor another worker knows. If the catalog has no record of an unused load, the matching files are
preserved too: once their loads are rewritten, they are hidden and not deleted.

**Cost.** An own worker that was behind at the upgrade keeps some dead files, or all its old ones, until the operator
follows the logged warning. A directory that has nothing but equal loads is byte for byte an own old disk, and is
treated as one.

**Test.** `LegacyDirectoryTest.equalLoadsBesideAnUnexplainedOneKeepTheirFiles`, and in `LegacyLoadComparisonTest`
`preservesUnusedLoadsBesideAMatchIfAnExpectedLoadIsMissing` and `preservesALoadOfWhichTheClusterHasNoTrace`. The tester's
script passes.
