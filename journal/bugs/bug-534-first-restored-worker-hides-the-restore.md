# Bug 534: the first restored worker concealed the restore

**Found by** the tester (a model) who tried to break the fix of bug 280.

**Symptom.** A restore missed one worker. If a restored one without the dropped table started first, or the last one
started after its substitution, the restored files were deleted.

**Cause.** The first one received the removal version, and so became the second current worker. And a member with a
substitute never counted as possibly restored.

**Fix.** While a restore is possible and members are down, the version is distributed only if two workers have it. Once
a worker has lost a removal that it confirmed, members with substitutes count too.

**Test.** `RestoreDetectorTest.classifiesWorkers`. The reproduction script passes.
