# Bug 3662: idle cursors made every load fail on disks full of retained data

**Found by** an independent tester (a model), on real processes, in the fix of [bug 3441](bug-3441-spilling-query-releases-undo-data.md). No release has it.

**Symptom.** The result mirrors of idle cursors took 22% of each disk. Once dropped tables had filled the rest, every load failed with 53100.

**Cause.** The temporary files of queries count as free space, and mirrors could take half of the free space for as long as their cursors were open.
From 1/11 of a disk `SpaceGuard` held no write, and from 1/6 `ReleasePlan` released nothing.

**Fix.** A worker refuses a chunk if its result mirrors would exceed 5% of its space for table data. That discards the one mirror, and fails no query.
With mirrors at the limit, a release starts at about 14% of really free space, and writes wait at about 5%.

**Test.** `ResultMirrorTest.mirrorsOfIdleCursorsTakeAtMostATwentiethOfADisk`.

**Cost.** A result beyond the limit has only its parity, so the loss of the coordinator's disk fails it. Each chunk of 256 KB sums the sizes of the worker's mirrors.

**Limits.** The spills of running queries have no such bound, so a load beside them can still fail, as `docs/undo.md` says.
