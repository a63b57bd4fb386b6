# Bug 2820: concurrent writes all pass the check for space

**Found by** CI, as a failure of `RetentionTest.loadsReleaseTheOldestTablesInsteadOfFillingTheDisk`.

**Symptom.** A load fails on a full disk, although the leader could release retained files.

**Cause.** `SpaceGuard` compared each write alone with the free space. The 32 writers of a load all measured it before any had written. In a logged
run, over 20 writes of 11 KB were checked against 176 KB free, and the next measurement was 0. The failure behind
[bug 2470](bug-2470-late-reply-ends-the-wait-for-space.md) may have had this cause too.

**Fix.** An admitted write counts as used space until it ends. A waiting write does not count.

**Test.** `EarlyReleaseTest.unfinishedWritesCountAsUsedSpace`. With eight clusters at once on a busy host, a disk filled in 2 of 259 repetitions of the test
above before the fix, and in none of 300 after it.

**Cost.** Two atomic additions and a callback for each append.
