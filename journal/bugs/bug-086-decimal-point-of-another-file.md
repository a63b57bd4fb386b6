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
