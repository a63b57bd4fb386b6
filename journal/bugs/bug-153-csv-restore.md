# Bug 153: a CSV export did not restore exactly

**Found by** the operator tester (a model).

**Symptom.** A column `" name"` lost its values' leading spaces, and a row `tag;tag` failed the load.

**Cause.** Padding was detected without the table's names, and a repeated name counted as two matches. The third case is
bug 77.

**Fix.** An exact name is never padding, and matches count distinct columns.

**Test.** `AmbiguousTextTest`. It fails without the fix, and the reproduction script passes with it.
