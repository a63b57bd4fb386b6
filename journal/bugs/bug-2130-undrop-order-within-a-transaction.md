# Bug 2130: UNDROP restores the first of two drops of one transaction

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** One transaction drops two tables under one name, and `UNDROP` restores the one that was dropped first.

**Cause.** All drops of an entry have one time, and the table id broke the tie.

**Fix.** A dropped table has its index among the drops of its entry. A snapshot of ded4da57 has no such order, so its ties stay as they were.

**Test.** `UndoTest.undropRestoresTheLastDropOfATransaction`.

**Cost.** A field in catalog format 7.
