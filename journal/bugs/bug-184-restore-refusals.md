# Bug 184: the documented restore refused Trivet's exports

**Found by** the clients tester (a model).

**Symptom.** `1.125` beside `2`, or a last row `total,30`, was refused. No release had this.

**Cause.** The checks for bug 86.

**Fix.** They do not apply under `--keep-blank-rows` to a file whose first line is exactly the table's names.

**Test.** `AmbiguousTextTest`. The script passes.
