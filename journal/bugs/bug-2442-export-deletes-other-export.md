# Bug 2442: a failed export deleted the files of another

**Found by.** Independent testers, which are models.

**Symptom.** An operator emptied the destination of a paused export and exported again. The first export then failed, and deleted the
second's files and `_SUCCESS`.

**Cause.** All exports use the same names, and the cleanup assumed that it still owned the destination.

**Fix.** `ExportCommitter` checks its marker before it publishes or deletes each file. `_SUCCESS` holds the export's id, which proves
ownership if a cancellation arrives during the marker's deletion. Neither store can make the check and the deletion atomic, so a pause
exactly between them, for a whole other export, can still cost that file.

**Test.** `S3FaultTest.exportLeavesTheFilesOfOneThatHasReplacedIt`.

**Cost.** One more request for each file. `_SUCCESS` is no longer empty.
