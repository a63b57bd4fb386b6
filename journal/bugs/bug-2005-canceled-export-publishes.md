# Bug 2005: a canceled export published its files

**Found by.** Independent testers, which are models.

**Symptom.** An export failed with 57014 during its last step, and left its files with `_SUCCESS`.

**Cause.** The thread that published also decided that the export was committed.

**Fix.** The statement's thread decides, after the last step. Otherwise the cleanup waits for the running requests, and deletes everything
under the marker. [Bug 2442](bug-2442-export-deletes-other-export.md) moved the decision to the publication of `_SUCCESS`.

**Test.** `S3FaultTest.exportThatIsCanceledWhileItPublishesLeavesNoFile`.

**Cost.** None.
