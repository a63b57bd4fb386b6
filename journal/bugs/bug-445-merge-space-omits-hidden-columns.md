# Bug 445: the space for a merge omitted its hidden columns

**Found by** a review of the fix of bug 70 (model-labelled). It was shown on the estimate alone, not on a real disk.

**Symptom.** A merge of very narrow rows could be admitted although it takes more than its share of the free space.

**Cause.** A merged load stores each row's label and origin, which its sources mostly do not. `MergeSpace` added up the sources.

**Fix.** It adds log2 of the source count, in bits, for each row and hidden column: the most entropy that a row's source can have.

**Cost.** Such a merge waits somewhat earlier on a nearly full disk.

**Test.** `MergeSpaceTest.narrowRowsNeedSpaceForTheirHiddenColumns`.
