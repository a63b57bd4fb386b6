# Bug 2172: another user's label read as an earlier attempt

**Found by** an independent tester (a model); it was the known fault K6.

**Symptom.** The manual takes 42710 on a retry to mean that the transaction was applied once. Another user's label gave
42710 too.

**Cause.** One SQLSTATE had both meanings.

**Fix.** The label stores its user, which a restore translates. `LoadLabelGuard.checkLabelUsers` turns every 42710 of a
transaction that uses another user's label into 55006, at a statement or at the commit. The same rows from another user
are still skipped: refusing them would advise a new label, and so a duplicate, after a job's login has changed. Labels
of earlier releases have no user, and keep 42710.

**Test.** `LabelChecksumTest.anotherUsersLabelIsNoEarlierAttempt`.

**Cost.** 8 bytes for each label and table, and a changed SQLSTATE.
