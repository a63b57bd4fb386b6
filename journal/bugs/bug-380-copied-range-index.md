# Bug 380: the fix of bug 274 invented ids

**Found by** the tester of the loader's fixes (a model).

**Symptom.** Files that pyarrow had repartitioned loaded the ids 101, 101, 102 and 102.

**Cause.** Arrow copies one data frame's range into every file, and the loader trusted it if the lengths matched.

**Fix.** A range that two files of a load share is refused. One such file alone cannot be told from a clean one, and
pandas reads the same ids from it.

**Test.** `DataFrameMetadataTest.refusesOneRangeInTwoFiles` fails without the fix.
