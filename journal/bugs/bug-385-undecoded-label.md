# Bug 385: the fix of bug 277 applied an old label again

**Found by** the tester of the loader's fixes (a model).

**Symptom.** A cron job that repeated a non-ASCII label after the upgrade stored its rows twice.

**Cause.** The stored label has U+FFFD for each such byte.

**Fix.** The loader refuses a label whose undecoded form is committed. Skipping it could lose rows, because many labels
share that form.

**Test.** `AmbiguousTextTest.refusesALabelThatWasCommittedWithoutItsNonAsciiCharacters` fails without the fix.
