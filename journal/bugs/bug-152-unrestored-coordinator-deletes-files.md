# Bug 152: a coordinator that a restore had missed deleted the restored files

**Found by** the operator tester (a model).

**Symptom.** Five of six nodes were restored to before a `DROP TABLE`. The sixth was elected, and collected the table
again.

**Cause.** Only workers that were newer than the catalog counted as foreign.

**Fix.** After a restart of all coordinators, a process has two workers store its start entry, and then commits a
confirmation. Workers that later lack a confirmed start, while fewer than two have it, were restored. Those that store
loads which the catalog has dropped then have foreign files. The first version caused bugs
[171](bug-171-upgrade-reports-foreign-files.md) and [172](bug-172-restart-reports-foreign-files.md).

**What remains.** The restored coordinators still copy the newer log, because to them this is the same as two old disks.
The operator must restore all three from the backup again.

**Cost.** One more entry for each full restart. A false alarm needs the workers that stored the start to be lost or
down. `release_foreign_files` ends it.

**Test.** `ForeignDirectoryTest.catalogThatARestoreHasMissedDeletesNoRestoredFile`. The tester's script passes now.
