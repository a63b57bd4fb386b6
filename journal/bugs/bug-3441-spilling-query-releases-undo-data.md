# Bug 3441: a spilling query released the undo data

**Found by** an independent tester (a model), on real processes, without a fault.

**Symptom.** Tables took a fifth of the disks. A query of a `READ ONLY` user spilled until it failed, and the leader released a dropped table meanwhile.

**Cause.** `ReleasePlan` took the file system's free space, and counted only the files of merges, rewrites and substitutes as temporary
([bug 2790](bug-2790-merge-displaces-undo-data.md)).

**Fix.** Every temporary file of a query comes from `TemporarySpace`: spills, stored outputs, checkpoints, and the mirrors of those and of results.
It counts them in one `TemporaryUsage`, which the worker adds to `TableSpace.rewriteBytes`. That is the maximum of the last 2 to 4 s, because a deleted file
keeps its blocks for a moment. `SpaceGuard` holds no write for these bytes. The stored result that a statement loads into a table is exempt,
so that `INSERT ... SELECT` still gets the space of retained data.

**Test.** `EarlyReleaseTest.queryThatSpillsUntilTheDisksAreFullReleasesNothing`, and `onlyTheResultOfAWritingStatementIsALoadInput` with `TemporarySpaceTest` for the exemption.

**Cost.** A statement whose spills fitted only after a release now fails with 53100, and so can a load while spills fill the disk. Each spilled block takes one more lock.
`RunFragment` has a new field.

**Limits.** A load or restore that fails has used the space like one that commits: its outcome is unknown when it needs the space, and the retained files are deleted by then.
A worker does not know the temporary files of another node on its file system.
These are bugs [3660](bug-3660-failed-load-releases-undo-data.md) and [3661](bug-3661-result-spool-releases-undo-data.md). The fix caused [bug 3662](bug-3662-idle-cursors-fail-loads.md).
