# Bug 560: an old view with a column list swapped its columns

**Found by** the tester (a model) who tried to break the fix of bug 84. No release had it.

**Symptom.** A view of 7026cb3 showed an added column's values if its column list had that column's name.

**Cause.** The repair of shifted columns matched names, but a column list assigns them by position.

**Fix.** It moves only the items after the last `*`, whose positions follow from the stored column count.

**Test.** `LegacyViewTest.storedColumnKeepsItsValues`. The tester's script passes, also with `--shifted`.
