# Bug 403: one equal table let another cluster's files be deleted

**Found by** the tester of the recovery fixes (a model).

**Symptom.** Two clusters of 7026cb3 began with the same small load. A worker on the other's directory was admitted, and
its other files were deleted.

**Cause.** One matching load counted as proof for the whole directory.

**Fix.** If the directory also lacks a load that it should have, its unused loads are preserved. An own worker that was
behind then keeps some dead files too.

**What remains** belongs to bug 84. The equal load is byte for byte this cluster's, so its file is still rewritten and
deleted, and the tester's script still fails on that one file. A copy that checks only the other table fails at
ec874277, and passes now.

**Test.** `LegacyLoadComparisonTest.preservesUnusedLoadsBesideAMatchIfAnExpectedLoadIsMissing` fails without the fix.
