# Bug 2261: statements that ran at a shutdown had no row in the history

**Found by.** Independent testers, which are models.

**Symptom.** After `trivet cluster down`, or SIGTERM to a coordinator, the queries that had been running were missing.

**Cause.** The last write of the history came before those statements ended.

**Fix.** After the drain, and before `cluster down` stores the history, the coordinator ends its busy sessions with 57P01, and waits up to 3
s for them.

**Test.** `HistoryFiguresTest.statementThatOutlastsTheDrainHasARow`.

**Cost.** A shutdown with running statements takes up to 3 s longer.
