# Bug 86: another file's decimal point decided what `1.234` means

**Found by.** A model-labelled review of the known issues.

**Symptom.** A file with `20,1.234`, whose point groups digits, was refused alone. Beside a file with `19.99` in another column it
was loaded as a fraction.

**Cause.** `DecimalPointGuard` had one flag for the whole load, but files may have different locales.

**Fix.** Evidence counts only in its own column of its own file. At first another column of the file still counted, so `19.99,1.234` loaded.
But a spreadsheet formats each column by itself, and that file is ambiguous. It is now refused with the column, the value and the option that decides.
Only partition values are evidence for each other, because one writer has named the directories.

**Test.** `ValueEvidenceTest.decimalPointInAnotherColumnIsNoEvidence` and `decimalPointInTheSameColumnCountsOnlyInItsOwnFile`.
One case of `AmbiguousTextTest` had expected that file to load, and now expects the refusal.

**Cost.** None in speed. A column whose every value looks like `1.234` needs `--decimal-separator`, unless it is declared with a scale of 3.

**What remains (open).** One column with `19.99` and `1.234` is read as fractions, although a writer with two notations may have meant 1234.
If the load shows that points group digits, as with `1.234.567`, it is refused (`refusesAColumnWithGroupingPointsAndFractions`). Otherwise the column is, byte for byte,
what every program writes for floating-point numbers, and `1.234` is their only notation in PostgreSQL. To refuse it would end the loading of nearly
all such columns without an option, so no fix is left. `ValueEvidenceTest.loadsGroupedIntegerBesideADecimalPoint` is an expected failure.
