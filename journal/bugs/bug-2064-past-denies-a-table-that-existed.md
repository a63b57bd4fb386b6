# Bug 2064: a read of the past denies a table that existed

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** `FOR SYSTEM_TIME AS OF` gives 42P01 after an uncommitted drop, and under `REPEATABLE READ` after another session has replaced the table.

**Cause.** The binder asked the statement's snapshot whether a table existed. That may be older than the time, and gives an uncommitted drop a made-up time.

**Fix.** The latest committed state decides, and also supplies the tables of that name which the snapshot lacks.

**Test.** `UndoTest.nameDenotesTheTableOfThatTimeInAnyTransaction`.

**Cost.** One more read of the catalog's quorum for each such clause. Other queries are unaffected.
