# Bug 3461: a complete export reported a definite failure

Found by an independent tester (a model).

**Symptom.** A coordinator lost its quorum during an export of over 1 s. The export published all files and `_SUCCESS`, but the reply was
57P03, which promises that the files are deleted. The retry gave 58P02.

**Cause.** The reply can fail after the commit point: the result row needs a renewed `AccessLease`, and the implicit transaction must
commit. `Session.runCancellable` turned only 57014 and 57P01 into 08007.

**Fix.** A statement records its external effect in `ActivityTracker`, and the session turns every later error of that statement into 08007.

| Statement | Gives 08007 from |
|---|---|
| `trivet.export` | The publication of `_SUCCESS`, unless the store refused it or the marker is gone |
| `trivet.backup` | The end of the manifest's write, or a cancellation during it. It had the bug for every error. |
| `trivet.release_foreign_files` | The first request to delete files. It had the bug for every error. |
| `trivet.restore`, `add_workers`, `retire_workers`, `split_buckets` | Unchanged: by reading, their only effect is one catalog commit, which is their last step. |

**Cost.** If earlier writes of the same implicit transaction fail to commit, the error is 08007 too. Its message has the cause.

**Tests.** `ExportTest.failureAfterAnExportOrBackupIsNoDefiniteError` and `ForeignDirectoryTest.releaseThatFailsAfterADeletionIsNoDefiniteError`.
