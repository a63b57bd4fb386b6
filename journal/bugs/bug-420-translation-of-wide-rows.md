# Bug 420: a change of merged wide rows runs out of memory

**Found by** the tester of the fix of bug 70 (a model).

**Symptom.** After compaction, a `REPEATABLE READ` deletion of 100 rows of 96 KB fails with 53200 on workers of 48 MB.
It gave 40001 before.

**Cause.** There were two. The translation used each row's whole text as a key of joins and windows. And its plan ran several scans of
all columns at once, each with the buffers of a row group of 6 MB.

**Fix.** The key is the SHA-256 of the row's physical values (`RowDigestFunction`), and a column that averages over 256 bytes is no longer carried along as the
key of a runtime filter. The marked rows and the ranks are materialized, and a `UNION ALL` scans the old and the new loads one after the other.

**What failed.** With the digest alone, rows of 192 KB, 1 MB and 4 MB still gave 53200. MD5, which needs no new function, was rejected
because a user can store colliding rows.
Dropping that filter for every text column made a deletion of one row in 3 million take 7 s in place of 0.6 s.

**Cost.** A table whose key columns are all that wide gets no runtime filter on them. A key with a small mean is still buffered whole: 700 keys of
192 KB among a million short ones succeeded. [Bug 70](bug-070-compaction-conflicts-with-repeatable-read.md) has the times.

**Test.** `WideRowTranslationTest`, on real processes. In one JVM the workers share the test's large heap, which hid the bug in two earlier attempts.
