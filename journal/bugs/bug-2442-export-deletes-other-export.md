# Bug 2442: a failed export deleted the files of another

**Found by.** Independent testers, which are models.

**Symptom.** An operator emptied the destination of a paused export and exported again. The first export then failed, and deleted the
second's files and `_SUCCESS`.

**Cause.** All exports use the same names, and the cleanup assumed that it still owned the destination.

**Fix.** `ExportCommitter` checks its marker before it publishes or deletes each file. `_SUCCESS` holds the export's id, which proves
ownership if a cancellation arrives during the marker's deletion.

Neither store can make that check atomic with the next request, so a delayed request could still reach the files of another export.
Two more changes end that for the rows:

- The sequence numbers of an export's files start at a hash of its id, so a delayed deletion names no file of another export.
- `_SUCCESS` is an upload like the other files, and an export discards all uploads when it claims a destination. A delayed publication then
  fails. On S3 this needs the right to list and abort multipart uploads.

**Test.** `exportLeavesTheFilesOfOneThatHasReplacedIt`, `delayedDeletionLeavesTheDataOfAnotherExport` and
`delayedRequestDoesNotCompleteAnotherExport` in `S3FaultTest`.

**Cost.** One more request for each file, and about eight for each export. `_SUCCESS` is no longer empty, and the files' names differ between
exports.

**What remains (open).** An export that fails or is canceled after it has published `_SUCCESS` must delete that file, whose name is fixed.
POSIX has no conditional `unlink`, and not every S3 store has a conditional `DELETE`. So if that one request is delayed while an operator
empties the destination and another export finishes, the other export keeps all its rows but loses `_SUCCESS`.
`S3FaultTest.delayedDeletionLeavesTheSuccessFileOfAnotherExport` is an expected failure.
