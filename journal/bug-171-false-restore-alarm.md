# Bugs 171 and 172: a plain restart was taken for a restore

**Found by** the tester (a model) who tried to break the fix of [bug
152](bug-152-unrestored-coordinator-deletes-files.md). No release had them.

**Symptom.** All scans and commits gave 55000 after an upgrade from a cluster that stopped just after a `DROP TABLE`
(171), or after a refused `CREATE TABLE` on coordinators without workers (172).

**Cause.** The first fix of bug 152 inferred a restore from a coordinator process that had committed entries of which no
worker knew. Nothing guaranteed that a worker had ever learned of them.

**Fix.** Only a start that two workers have acknowledged, as the catalog then records, counts as evidence.

**Test.** `ForeignDirectoryTest.entriesThatNoWorkerHasSeenAreNoSignOfARestore`.
