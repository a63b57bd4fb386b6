# Bug 3680: the retry of a labeled transaction dropped the view that it had promoted

**Found by** an independent tester (a model), as the remainder of bug 3420. Release ded4da57 has it too.

**Symptom.** Beside a labeled row, `DROP VIEW IF EXISTS live; ALTER VIEW IF EXISTS next RENAME TO live` left neither view after its retry. So did empty tables.

**Cause.** `SkippedLoadGuard` exempted every dropped relation, and the catalog refuses only deleted rows.

**Fix.** It gives 42710 if a committed relation is dropped and its name denotes nothing afterwards. The first attempt would have removed that name too, so the relation is not the one that was meant.

**Test.** `LoadLabelTest.refusesASkippedLoadWithADropThatRemovesAName` fails without the fix. The tester's script passes.

**Cost.** A commit that skips a load and changes definitions looks up each relation once.
