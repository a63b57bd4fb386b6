# Bug 171: an upgrade was taken for a restore

**Found by** the tester (a model) who tried to break the fix of [bug
152](bug-152-unrestored-coordinator-deletes-files.md). No release had it.

**Symptom.** All scans and commits gave 55000 after an upgrade from a cluster that stopped just after a `DROP TABLE`.

**Cause.** The first fix of bug 152 inferred a restore from a coordinator process that had committed entries of which no
worker knew. 259d100 tells the workers of a commit without loads only in the next maintenance round.

**Fix.** Only a start that two workers have acknowledged, as the catalog then records, counts as evidence.

**Test.** `ForeignDirectoryTest.entriesThatNoWorkerHasSeenAreNoSignOfARestore` fails without the fix.
