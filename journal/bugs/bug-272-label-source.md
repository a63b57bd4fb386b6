# Bug 272: a label misjudged two kinds of retry

**Found by** the clients tester (a model).

**Symptom.** Other rows from a system table or `current_setting` under a committed label succeeded and stored nothing.
An identical retry of two volatile `INSERT`s got 42710 if the last was empty.

**Cause.** The source hash of [bug 180](bug-180-volatile-retry.md) has no version for those inputs. The early comparison
ran before the last statement had added its source.

**Fix.** A statement that reads such an input is compared only by its values. A label that has a source hash is compared
at `COMMIT`.

**Test.** Three cases of `LoadLabelTest` fail without the fix.
