# Bug 3661: a coordinator's result spools release the undo data (open)

**Found by** an independent tester (a model), on real processes, in one run.

**Symptom.** A coordinator shared a worker's file system, as with `trivet cluster up`, and tables took 74% of it. The spools of a `READ ONLY` user's
cursors made the leader release a dropped table.

**Cause.** A worker counts only its own temporary files as free ([bug 3441](bug-3441-spilling-query-releases-undo-data.md)). It cannot distinguish those of
another node from any other program's files.

**Open.** No fix was attempted. Nodes would have to report their temporary bytes by host and file system, and idle spools would need a bound, or they would
fail every load, as in [bug 3662](bug-3662-idle-cursors-fail-loads.md). A spool is not optional, so that bound would fail queries.

**Test.** `EarlyReleaseTest.spoolOnTheFileSystemOfAWorkerReleasesNothing`, an expected failure. It subtracts the size of a real spool from the worker's simulated free space.
