# Bug 2266: the history showed rows that were never stored

**Found by.** Independent testers, which are models.

**Symptom.** A failed `COPY` showed 299k rows. In `INSERT ...; SELECT 1/0` the `INSERT` was `finished`, with no sign of the rollback.

**Cause.** A failure kept the count of received rows. Only the last statement before a Sync waited for the commit.

**Fix.** A failed statement has no rows, unless its outcome is unknown. `UncommittedRecords` holds up to 256 writes of an implicit
transaction until it ends, and a rollback marks them with 25P02.

**Test.** `HistoryFiguresTest.writeWithoutEffectHasNoRows`.

**Cost.** Such a write is `running` in `system.queries` until its transaction ends.
