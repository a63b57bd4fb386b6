# Bug 2005: a canceled export published its files

**Found by.** Independent testers, which are models.

**Symptom.** An export failed with 57014 during its last step, and left its files with `_SUCCESS`.

**Cause.** The thread that published also decided that the export was committed.

**Fix.** The statement's thread decides, after the last step. Otherwise the cleanup waits for the running requests, and deletes everything
under the marker.

**Test.** `S3FaultTest.exportThatIsCanceledWhileItPublishesLeavesNoFile`.

**Cost.** None.
