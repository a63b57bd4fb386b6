# Bug 281: a missed host and a late worker lost restored files

**Found by** the tester of the operator's tools (a model).

**Symptom.** The restore missed one of three hosts, and one restored worker started late. Both copies of a restored
table were deleted in turn.

**Cause.** One current and one restored worker matched no condition, and the restored one then received the newer
history.

**Fix.** While fewer than two workers know the confirmed starts, an absent member counts as restored. `RollbackGuard` no
longer records a start on a restored worker that the leader has yet to list.

**Cost.** A worker that missed a restart of all coordinators can have `has_foreign_files` until a second current worker
runs.

**Test.** `ForeignDirectoryTest.restoredWorkerKeepsItsFilesBesideOneMissedAndOneLateWorker`. It fails without the fix.
The tester's script passes.
