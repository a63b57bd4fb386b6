# Bug 172: a restart without workers was taken for a restore

**Found by** the tester (a model) who tried to break the fix of [bug
152](bug-152-unrestored-coordinator-deletes-files.md). No release had it.

**Symptom.** Coordinators without workers refused a `CREATE TABLE`. After the next start, all scans and commits gave
55000.

**Cause.** The statement had committed an entry of which no worker could learn, and the first fix of bug 152 inferred a
restore from that.

**Fix.** That of [bug 171](bug-171-upgrade-reports-foreign-files.md).

**Test.** `ForeignDirectoryTest.entriesThatNoWorkerHasSeenAreNoSignOfARestore` fails without the fix.
