# Bug 280: a coordinator that ran during a restore deleted the restored files

**Found by** the tester of the operator's tools (a model).

**Symptom.** The restore missed one coordinator, which kept running. It deleted restored files on all workers, including
the sources of a merged load.

**Cause.** `ForeignFiles` counted only starts that were confirmed before the leader's own, because an inventory can
predate a later one.

**Fix.** It counts every start that was confirmed before the inventory was requested.

**What remains.** A backup of workers that was taken since the last restart of all coordinators lacks no confirmed
start, so they look like old disks and catch up.

**Test.** `ForeignDirectoryTest.coordinatorThatRunsDuringARestoreDeletesNoRestoredFile`. It fails without the fix. The
tester's script passes.

`ForeignDirectoryTest.coordinatorThatRanDuringTheBackupDeletesNoRestoredFile` shows the remaining case, as an expected failure.
