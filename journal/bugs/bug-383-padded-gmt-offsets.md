# Bug 383: two more offsets were inverted

**Found by** the tester of the loader's fixes (a model).

**Symptom.** `GMT+1` before a space, and `UT+01:00`, still counted westward.

**Cause.** The fix of bug 275 did not skip spaces, and needed three letters.

**Fix.** It covers both.

**Test.** `AmbiguousTextTest.offsetFromUtcCountsEastward` fails without the fix.
