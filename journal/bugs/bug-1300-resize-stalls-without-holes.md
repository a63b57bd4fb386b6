# Bug 1300: a nearly full resize can stall on a file system without holes

**Found by** a model-labelled review of weakened tests. No release has the bug.

**Cause.** The fix of [bug 441](bug-441-large-file-keeps-unused-space.md) removed temporary moves. Without holes, a moved section is freed
only by a rewrite of its file, which a full worker may have no room for.

**Fix.** A file of several sections ends at a fiftieth of the worker's free space. Its rewrite then fits a disk that is 97% full, the limit
that 4b242d6e's tests asserted. Files of 3 GB are unchanged while 150 GB are free.

| Rejected without a trial | Why |
|---|---|
| Restoring temporary moves | 186 lines in the leader, and the source of bug 440. |
| The limit only where holes fail | It needs a probe, and a later hard link also prevents holes. |

**What remains**, without holes:

- A file that an earlier release wrote can be larger. It waits for space, where 4b242d6e would have moved its sections.
- If a repair has left no room for any rewrite, a section can keep its substitute. It has two copies, which 4b242d6e did not reach in that case.

**Tests.** `MoveSpaceTest` runs every case with and without holes, and again asserts that no sparse file remains. `LowFreeSpaceTest`
prevents holes with hard links, and waits for the rewriter in place of a sleep.
