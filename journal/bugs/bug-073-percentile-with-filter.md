# Bug 73: a percentile with `FILTER` gave 42803

**Found by** the SQL tester (a model).

**Symptom.** The error named the filter's column as ungrouped, if the fraction was a grouping key or the statement ran again after an error.

**Cause.** The filter guarded every operand, also the fraction, which must have one value in a group.

**Fix.** `CallBinder.guardOperands` leaves the direct argument out, as in a3b67e70. It costs nothing.

**Test.** The last part of `deferred_errors.sql`. The script passes.
