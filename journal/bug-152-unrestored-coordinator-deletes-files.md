# Bug 152: a coordinator that a restore had missed deleted the restored files

**Found by** the operator tester (a model).

**Symptom.** Five of six nodes were restored to before a `DROP TABLE`. The sixth was elected, and collected the table
again.

**Cause.** Only workers that were newer than the catalog counted as foreign.

**Fix.** Workers learn of each coordinator process with its first commit, or within a round. If none knows of an earlier
process that has changed the catalog, all of them were restored. Those that store loads which the catalog has dropped
then have foreign files, if they are at least two. A process's empty first entry has an offset of its own, so
coordinators that only restart while the workers are down cause no alarm.

**What remains.** The restored coordinators still copy the newer log, because to them this is the same as two old disks.
The operator must restore all three from the backup again.

**Cost.** A false alarm needs a process that changed the catalog while no worker could learn of it, and uncollected
files on two workers. `release_foreign_files` ends it.

**Test.** `ForeignDirectoryTest.catalogThatARestoreHasMissedDeletesNoRestoredFile`. The tester's script passes now.
