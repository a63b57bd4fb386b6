# Bug 180: the fix of bug 86 refused an identical retry

**Found by** a tester of these fixes (a model).

**Symptom.** A labeled `INSERT` with `now()` or a floating-point sum got 42710 on each retry, with advice to choose
another label.

**Cause.** Only the values were compared, and two evaluations can differ.

**Fix.** The label also stores a hash of the statement's text, parameters, user and time zone, and of the versions of
the tables and views that it read. A retry is skipped if either hash matches. Only the values count under a leftover
label, or if the statement read its own transaction's rows. System tables and other settings are not part of that hash.
The error's advice now separates a retry from new data.

**Test.** `LoadLabelTest.skipsAVolatileStatementOnlyWhileItsInputsAreUnchanged` fails without the fix. The script
passes.
