# Bug 2422: a labeled `--replace` replaced nothing

**Found by** an independent tester (a model).

**Symptom.** Under the label of an append, or with an empty input under a label with rows, `trivet load --replace`
exited 0 and changed nothing.

**Cause.** The loader omits its `TRUNCATE` under a committed label, the label did not record whether its transaction had
one, and a retry without rows was always accepted.

**Fix.** `RowChecksum.replacesRows` records the truncation. A replacement repeats only a replacement, and is compared
even if it has no rows. A label of ded4da57 lacks the flag, so only the rows are compared there.

**Test.** `LoaderLabelTest.replacementRepeatsOnlyAReplacementWithTheSameRows`.

**Cost.** One flag for each label and table (format 7).
