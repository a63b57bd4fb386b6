# Bug 382: a total in another number format was loaded

**Found by** the tester of the loader's fixes (a model).

**Symptom.** No-break spaces, U+2212, a plus sign, padding before a sign, or an exponent hid a row of totals.

**Cause.** `ColumnSums` knew fewer forms than the loader.

**Fix.** It passes the rare forms to `NumberNormalizer`.

**Test.** Two cases of `AmbiguousTextTest.refusesText` fail without the fix.
