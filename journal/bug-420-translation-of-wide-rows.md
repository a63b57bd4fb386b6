# Bug 420: a change of merged wide rows runs out of memory

**Found by** the tester of the fix of bug 70 (a model).

**Symptom.** After compaction, a `REPEATABLE READ` deletion of 100 rows of 96 KB fails with 53200 on workers of 48 MB.
It gave 40001 before.

**Cause.** There were two. The translation used each row's whole text as a key of joins and windows. And its plan ran several scans of
all columns at once, each with the buffers of a row group of 6 MB.

**Fix.** The key is the SHA-256 of the row's physical values (`RowDigestFunction`), and a text column is no longer carried along as the
key of a runtime filter. The marked rows and the ranks are materialized, and a `UNION ALL` scans the old and the new loads one after the other.

**What failed.** With the digest alone, rows of 192 KB, 1 MB and 4 MB still gave 53200. MD5, which needs no new function, was rejected
because a user can store colliding rows.

**Cost.** A table whose distribution key has only text columns gets no runtime filter on it. [Bug 70](bug-070-compaction-conflicts-with-repeatable-read.md)
has the times.

**Test.** `WideRowTranslationTest`, on real processes. In one JVM the workers share the test's large heap, which hid the bug in two earlier attempts.
