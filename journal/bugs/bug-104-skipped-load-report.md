# Bug 104: a skipped load reported loaded rows

**Found by** the bulk tester (a model).

**Symptom.** "Loaded 1,500,000 rows", with none stored.

**Cause.** Only a skip at the start was reported.

**Fix.** `COMMIT` sends a notice for a skipped load, and the loader reads it. Other rows are an error (bug 86).

**Test.** `LoadSessionTest.reportsLoadThatAnOverlappingAttemptHasMadeRedundant`. It fails without the fix, and the
reproduction script passes with it.
