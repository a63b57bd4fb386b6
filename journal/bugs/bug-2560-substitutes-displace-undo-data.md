# Bug 2560: the substitutes of an absent disk displace the undo data (open)

**Found by** a model, with the script of [bug 2661](bug-2661-repair-displaces-undo-data.md) and fuller disks, after that fix.

**Symptom.** The disks of three workers are 70% full. About 5 s after one disk is unmounted, the retained data is released, and `UNDROP` gives 42P01.

**Cause.** The worker's remaining disk fills, and the other workers' disks then do too, apparently with its substitute copies. They have all
their disks and under 20% free, so `ReleasePlan` releases for them.

**Status.** No fix was built. Without any release while some worker lacks a disk, one dead disk would let retained data fill the whole cluster.
Left to try: repair copies to a substitute only while it keeps 20% free, until the replacement delay has passed.

**Test.** `SubstituteSpaceTest` is an expected failure. It gives the plan such inventories, and runs no repair.
