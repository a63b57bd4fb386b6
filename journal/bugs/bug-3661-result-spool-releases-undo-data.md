# Bug 3661: a coordinator's result spools release the undo data

**Found by** an independent tester (a model), on real processes, in one run.

**Symptom.** A coordinator shared a worker's file system, as with `trivet cluster up`, and tables took 74% of it. The spools of a `READ ONLY` user's
cursors made the leader release a dropped table.

**Cause.** A worker counted only its own temporary files as free ([bug 3441](bug-3441-spilling-query-releases-undo-data.md)). It could not distinguish those of
another node from any other program's files.

**Fix.** [Nothing is released early](../retained-space.md), and each node's temporary files take at most as much as they leave free.

**Test.** `RetainedSpaceTest.spoolOnTheFileSystemOfAWorkerReleasesNothing`, which was an expected failure, and `TemporarySpaceTest.filesTakeAtMostHalfOfTheFreeSpace`.

**Cost.** A result over half of the coordinator's free space fails with 53100.
