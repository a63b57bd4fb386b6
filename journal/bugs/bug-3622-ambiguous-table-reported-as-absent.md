# Bug 3622: a table with a future creation time was reported as absent

**Found by** an independent tester (a model), in the fix of [bug 2471](bug-2471-clock-far-ahead.md).

**Symptom.** After a step back of all clocks, `AS OF` gave 42P01 instead of 55000 for a table that had existed and was dropped since.

**Cause.** `PastTableBinder` chose among the tables of a name by their dates alone, so the check for ambiguity never saw that table.

**Fix.** If no table of the name existed by its dates, it chooses one whose next change is dated in the future.

**Test.** `ClockSkewTest.droppedTableWithAFutureCreationTimeIsAmbiguous`.

**Cost.** None.
