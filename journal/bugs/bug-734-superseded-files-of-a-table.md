# Bug 734: superseded files of a Delta Lake table were loaded

**Found by** the clients tester (a model), by reading.

**Symptom.** A directory with `_delta_log` loaded without a notice. Such a table keeps the files that updates have replaced.

**Cause.** The log was skipped like `_SUCCESS`.

**Fix.** A directory that contains `_delta_log` or `.hoodie` is refused. A partition's directory, given by itself, is not.

**Test.** `AmbiguousValueTest.refusesADirectoryWhoseLogMaySupersedeFiles` fails without the fix.
