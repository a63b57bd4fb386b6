# Bug 502: the loader refused three kinds of valid file

**Found by** the clients tester (a model).

**Symptom.** A partitioned data frame whose index is also a column, two empty slices of an indexed one, and a column of
hashes with `12e4567` were refused.

**Cause.** Regressions of the fixes of bugs 380 to 382. The checks of a range index also ran where it supplies no value.
An infinite sum was within its own tolerance of every number.

**Fix.** A range is checked only if it is used. An infinite number is a label, and the tolerance is relative to the
row's value.

**Test.** `DataFrameMetadataTest.ignoresARangeThatSuppliesNoValue` and one case of `AmbiguousTextTest.loadsText` fail
without the fix.
