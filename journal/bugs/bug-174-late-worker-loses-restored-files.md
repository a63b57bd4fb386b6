# Bug 174: restored files were deleted if one of their workers started late

**Found by** the tester (a model) who tried to break the fix of [bug
152](bug-152-unrestored-coordinator-deletes-files.md).

**Symptom.** The leader deleted the first copy, spread its history, and then deleted the second.

**Cause.** The check needed two restored workers with dropped loads at the same time.

**Fix.** One is enough if no running worker knows of the confirmed start.

**Test.** `ForeignDirectoryTest.catalogThatARestoreHasMissedDeletesNoRestoredFile`. The tester's script passes now.
