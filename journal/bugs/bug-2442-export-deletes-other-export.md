# Bug 2442: a failed export deleted the files of another

**Found by.** Independent testers, which are models.

**Symptom.** An operator emptied the destination of a paused export and exported again. The first export then failed, and deleted the
second's files and `_SUCCESS`.

**Cause.** All exports use the same names, and the cleanup assumed that it still owned the destination.

**Fix.** `ExportCommitter` checks its marker before it publishes or deletes each file. `_SUCCESS` holds the export's id, which proves
ownership if its publication has an unknown outcome.

Neither store can make that check atomic with the next request, so a delayed request could still reach the files of another export.
Three more changes end that:

- The sequence numbers of an export's files start at a hash of its id, so a delayed deletion names no file of another export.
- `_SUCCESS` is an upload like the other files, and an export discards all uploads when it claims a destination. A delayed publication then
  fails. On S3 this needs the right to list and abort multipart uploads.
- No export deletes `_SUCCESS`. Its name is fixed, POSIX has no conditional `unlink`, and not every S3 store has a conditional `DELETE`.
  So the request that publishes it is the commit point, at which all data files are there. A later failure or cancellation gives 08007, and deletes only the marker.

**Test.** `exportLeavesTheFilesOfOneThatHasReplacedIt`, `delayedDeletionLeavesTheDataOfAnotherExport`,
`delayedDeletionLeavesTheSuccessFileOfAnotherExport`, `refusedSuccessFileLeavesAllFilesOrNone` and
`delayedRequestDoesNotCompleteAnotherExport` in `S3FaultTest`.

On real processes, 424 of 4,579 exports with a short timeout gave 08007, and all of those were complete. None of the 2,187 with 57014 had `_SUCCESS` or a data file.
Eight of those left a worker's hidden temporary file ([bug 3125](bug-3125-canceled-export-leaves-an-upload.md)). That run used a copy of the script of bug 2761 that accepts 08007.

**Cost.** One more request for each file, and about eight for each export. `_SUCCESS` is no longer empty, and the files' names differ between
exports. A cancellation during the last three requests gives 08007 and keeps the files, where it gave 57014 and deleted them.
Of `exportThatIsCanceledWhileItPublishesLeavesNoFile`, the two cases that cancel during or after the publication of `_SUCCESS` now expect 08007 and a complete export.
