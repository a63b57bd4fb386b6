# Bug 2420: a retry after 08007 was told to take a new label

**Found by** an independent tester (a model).

**Symptom.** After 08007, the unchanged retry of a labeled `INSERT` with `now()` on the same connection gave 55000,
whose advice stores the rows twice.

**Cause.** A label became stale before its commit, and under a stale label only the values count.

**Fix.** Until a commit of the label is acknowledged, the same statement over the same inputs counts too. Other rows
still give 55000, whose message then says that the first attempt is stored.

**Test.** `UnknownOutcomeTest.sameSessionCanRepeatAVolatileStatement`.

**Cost.** None.
