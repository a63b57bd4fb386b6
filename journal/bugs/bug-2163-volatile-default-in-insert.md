# Bug 2163: a true retry of an `INSERT` failed because of `DEFAULT now()`

**Found by** an independent tester (a model).

**Symptom.** A labeled `INSERT` with the same rows gave 42710 if the table had a volatile default, and its text or
source tables had changed.

**Cause.** The binder adds the defaults before the rows are hashed.

**Fix.** The binder reports the columns that every row leaves to its default, and the hash of the input omits them ([bug
2164](bug-2164-default-and-null.md)), also on the workers. A `DEFAULT` in only some rows of a `VALUES` list counts by
its value.

**Test.** `LabelChecksumTest.skipsARetryWhateverAVolatileDefaultGives`.

**Cost.** See bug 2164.
