# Bug 24: an array parameter lost its element type

**Found by** the clients tester (a model).

**Symptom.** `max` of `[9, 10, 100]` was `9`. `= ANY($1)` dropped UTC offsets, so a `DELETE` took the wrong row.

**Cause.** The binder received every array as an untyped literal.

**Fix.** `Parameters` carries the declared element types, and `ArrayBinder` casts to them. Outside `ANY`, `ALL` and
`unnest`, such a parameter acted as its text, and now gives 0A000.

**Test.** All cases of `PreparedStatementTest.keepsTheElementTypeOfAnArray` fail without the fix. The script passes.
