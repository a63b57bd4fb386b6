# Bug 393: an extended window set a parameter's type

**Found by** a tester of the SQL fixes (a model).

**Symptom.** `OVER (w ORDER BY $1::date)` made the parameter a date, although an earlier window compared it with a timestamp.

**Cause.** The fix of bug 271 bound the whole window at the position of `w`.

**Fix.** `OFFSET` and then `LIMIT` are bound first, then all `WINDOW` definitions with their frames, used or not, and then the calls in
written order. The first fix left out `OFFSET`, `LIMIT` and the frames, so a parameter that they shared with a window was `numeric`, not `bigint`.

**Test.** The last two parts of `parameter_types.sql`. Each statement gave other rows without its fix.
