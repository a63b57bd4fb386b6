# Bug 7: a leftover label discarded other rows

**Found by** the history, storage and clients testers (models).

**Symptom.** After a transaction with two labels, a `RESET` or a rolled-back `SET`, a load of new rows succeeded and
stored nothing. So did `30 days` after `1 month`.

**Cause.** Only the session compared rows, and only for one remembered label. Its hash treated equal values as
identical.

**Fix.** The catalog compares the rows of every skipped load ([bug 86](bug-086-label-with-other-rows.md)), and
`MultisetHash` covers physical values. `LoadLabelGuard` now only chooses 55000 in place of 42710. It tracks all labels
of a transaction, marks them before the commit so that an 08007 counts too, and forgets a rolled-back `SET`. The case of
08007 was not run.

**Test.** `LoadLabelTest.reportsALabelThatRemainsSet` and `refusesOtherRowsFromAnotherSession` fail without the fix.
Both scripts pass.
