# Bug 752: after a restart, drops free no space while rows are missing

**Found by** the tester (a model) who tried to break the fixes of bugs 280 and 512.

**Symptom.** One table had lost sections for good, and the coordinator restarted while a dropped table's files existed.
No later drop freed a file until the damaged table was dropped.

**Cause.** Since the fix of bug 280, a start sets a target version that no worker has yet. `RestoredWorkers` then suspects
every holder of an unused file, and never gives it that version.

**Open.** That fix stays, because the earlier bug deleted restored files. Comparing with the last real removal is untried.

**Test.** `ForeignDirectoryTest.dropFreesFilesAfterARestartWhileRowsAreMissing` is an expected failure.
