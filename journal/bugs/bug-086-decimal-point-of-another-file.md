# Bug 86: another file's decimal point decided what `1.234` means

**Found by.** A model-labelled review of the known issues.

**Symptom.** A file with `20,1.234`, whose point groups digits, was refused alone. Beside a file with `19.99` in another column it
was loaded as a fraction.

**Cause.** `DecimalPointGuard` had one flag for the whole load, but files may have different locales.

**Fix.** Evidence counts only in its own file, whether it is from another column or, as `0.5` beside another file's `950` and `1.234`, from
the same one. Only partition values are evidence for each other, because one writer has named the directories.

**Test.** `ValueEvidenceTest.decimalPointInAnotherColumnCountsOnlyInItsOwnFile` and `decimalPointInTheSameColumnCountsOnlyInItsOwnFile`.

**Cost.** None in speed. A few more loads of several files need `--decimal-separator`.

**What remains (open).** One file with `19.99,1.234` is, byte for byte, the usual file of a price and a weight. Only a writer that uses the point
for both purposes means 1234, and no rule can refuse that file and load the other.
`ValueEvidenceTest.loadsGroupedIntegerBesideADecimalPoint` is an expected failure.

**An attempt that was undone.** ce699956 let no other column count. An independent tester (a model) found that it refused ordinary files which ded4da57
loads, such as the coordinates `51.507,-0.128`, and `3.459,41.20` even into `numeric(10,4)`. One column with both notations was still misread.
A program's separators belong to its locale, not to a column, so those files are not ambiguous, and the refusal was worse than the bug.
