# Bug 170: partly restored workers lost the sources of a merge

**Found by** the tester (a model) who tried to break the fix of [bug
152](bug-152-unrestored-coordinator-deletes-files.md).

**Symptom.** A restore missed one coordinator and one worker. The leader deleted the restored sources of a merged load,
although a third of its buckets had no copy.

**Cause.** One worker that knew the newer history disabled the check.

**Fix.** A worker that lacks a confirmed start and stores dropped loads also has foreign files while any section of an
earlier load is on no running worker. The flag ends by itself when that section returns.

**What remains.** If two or more workers were not restored and no row is missing, the restored ones look like old disks
and catch up. A table that the newer history has dropped then stays dropped.

**Test.** `ForeignDirectoryTest.partlyRestoredWorkersKeepTheSourcesOfMissingRows` fails without the fix.
