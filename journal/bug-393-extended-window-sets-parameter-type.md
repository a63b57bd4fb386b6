# Bug 393: an extended window set a parameter's type

**Found by** a tester of the SQL fixes (a model).

**Symptom.** `OVER (w ORDER BY $1::date)` made the parameter a date, although an earlier window compared it with a timestamp.

**Cause.** The fix of bug 271 bound the whole window at the position of `w`.

**Fix.** The keys of all `WINDOW` definitions, used or not, are bound first, and then the calls in written order. `LIMIT` and `OFFSET`
still follow the windows, so a parameter that both use can get another numeric type than PostgreSQL's `bigint`.

**Test.** The last part of `parameter_types.sql`, which fails without the fix.

`LimitParameterTypeTest` shows the remaining case, as an expected failure.
