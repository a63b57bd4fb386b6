# Bug 3320: a successor with a wrong lookup of its own name replaced no process

**Found by** an independent tester (a model). A fix of [bug 3042](bug-3042-rebooted-machine-locks-out-its-successor.md) caused it, and no release has it.

**Symptom.** A successor started on a moved disk, with a copy of the old hosts file. It served, and the old process could later form a quorum that gave stale rows and acknowledged commits.

**Cause.** A process on a used directory named its predecessors only once its own lookup had found it. The old process was only displaced, which does not deny a lease.

**Fix.** That rule is undone. The outage that it prevented is less harmful.

**Test.** `RebootedCoordinatorTest.processOnAMovedDiskReplacesItsPredecessor`. It replaces the rule's test, which had the same input and the opposite expectation.

**Cost.** Bug 3042 is wider again.
