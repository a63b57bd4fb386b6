# Bug 285: an open snapshot kept one copy after a worker's loss

**Found by** a tester (a model), as another case of bugs 154 and 251.

**Symptom.** The loads of a `REPEATABLE READ` snapshot were merged, and a stopped worker was retired. One more stop then
failed the snapshot's read with 58000.

**Cause.** Repair copied such loads only to the running members of their old maps.

**Fix.** They get substitutes for a worker that is replaced, or that has retired and lacks the section, by the mechanism
of bug 253.

**Cost.** The added copies stay until the snapshot is closed.

**Test.** `PinnedLoadsTest.truncatedLoadOfASnapshotGetsSubstitutes`.
