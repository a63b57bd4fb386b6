# Bug 533: two deletions that emptied a load recorded no removal

**Found by** the tester (a model) who tried to break the fix of bug 280.

**Symptom.** Workers that were restored to before that transaction lost the load.

**Cause.** Each deletion was compared with the row count by itself.

**Fix.** Their counts are added.

**Test.** `ForeignDirectoryTest.restoredWorkersAreNoticedAfterTwoDeletionsThatEmptyALoad`. The tester's script passes.
