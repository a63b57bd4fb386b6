# Bug 732: `--create` stored 3.1 and 3.10 as one number

**Found by** the clients tester (a model). 259d100 has it too.

**Symptom.** Two versions formed one group.

**Cause.** Type inference checked each value by itself.

**Fix.** `VersionEvidence` refuses a numeric column that has both spellings of one number below 10,000. A column with
only one of them cannot be told from prices, and stays numeric, with its values distinct.

**Test.** `AmbiguousValueTest.refusesToCreateANumericColumnThatMergesVersions` fails without the fix. The tester's script passes.
