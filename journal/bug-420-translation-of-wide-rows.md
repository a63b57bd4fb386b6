# Bug 420: a change of merged wide rows runs out of memory

**Found by** the tester of the fix of bug 70 (a model).

**Symptom.** After compaction, a `REPEATABLE READ` deletion of 100 rows of 96 KB fails with 53200 on workers of 48 MB.
It gave 40001 before.

**Cause.** The translation uses each row's whole text as a key of joins and windows.

**Open.** No fix was tried.

**Test.** None yet. The tester showed it on separate processes, and two attempts in one JVM did not reproduce it.
