# Bug 163: concurrent commits of large rows exhausted workers' heaps

**Found by** the tester of the storage fixes (a model). The fix of bug 4 had caused it.

**Symptom.** 120 simultaneous commits of one row of 3.7 MB ended two 64 MB workers.

**Cause.** Each confirmation allocated a whole page, and then waited for the disk. Nothing limited their number.

**Fix.** A worker's confirmations read at most 2 MB at once, or one larger page alone.

**Cost.** Commits of loads with large pages wait for each other's reads.

**Test.** `ScrubberTest.aConfirmationWaitsForThePermitsOfItsPage`.
