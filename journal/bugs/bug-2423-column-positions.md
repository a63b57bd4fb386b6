# Bug 2423: a label compared values of different columns

**Found by** an independent tester (a model).

**Symptom.** After `DROP COLUMN`, other rows under a committed label were skipped, and a true retry gave 42710.

**Cause.** The hash was seeded with the present index of each column.

**Fix.** It is seeded with an id that is never reused (`ColumnIds`). Ids equal the indexes until the first drop, so
labels of ded4da57 are right across later drops too. `ALTER TABLE` stages the ids as a change of its own, so old log
entries replay as before. A drop that ded4da57 made has left no trace.

**Test.** `LabelChecksumTest.comparesNoValueWithThatOfADroppedColumn` and
`skipsARetryAfterAChangeOfOtherColumnsOrDefaults`.

**Cost.** One integer for each column of a table that has dropped one (format 7).
