# Bug 2047: UNDROP restores a withdrawn load

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** `withdraw_load` skips a dropped table without a word, and `UNDROP` brings the label's rows back.

**Cause.** The procedure visited only live tables.

**Fix.** It records the label with each dropped table, and `UNDROP` deletes those rows in its own transaction. Each of the two conflicts
with a concurrent commit of the other. A refusal was rejected, because a dropped staging table would block the withdrawal for a day.

**Test.** `UndoTest.undropOmitsALoadThatWasWithdrawnMeanwhile`.

**Cost.** The caller must own each dropped table of the label. Such an `UNDROP` needs workers. A new change in catalog format 7.
ded4da57 recorded no withdrawal, so repeat the call after restoring a table that was dropped before one.
