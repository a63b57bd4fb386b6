# Bug 3440: a restore staged a whole load, and ran out of space

**Found by** an independent tester (a model). ded4da57 has it too.

**Symptom.** A cluster was 19% full. Its backup failed with 53100 in an empty cluster with the same disks.

**Cause.** `TableRestorer` bounded its staged rows only by grouping whole loads, and by their stored size. A merged load can be most of a table, and
its text with 2,000 distinct values took over five times that size while staged, because staged batches are too small for a dictionary.

**Fix.** Each new load takes only as many consecutive buckets as fit 30% of the free space without any encoding, as a merge does.
The fullest worker decides. The free space is read again before each load, unless the rows fit a quarter of the workers' memory.

**Test.** `RestoreTest.restoresALoadWhoseStagedRowsExceedTheDisks` fails without the fix. The tester's script passes.

**Cost.** None for a table that fits at once. Otherwise the table has more loads, fewer workers read at a time, and each part adds a seal.
On a busy host, the tester's table took 8.8, 6.5 and 5.6 s in three parts, against 7.5, 5.7 and 6.3 s at once. NULLs count as 8 bytes, so 400 empty columns
took 13 to 17 s in 32 parts on disks of 90 MB, against 6 to 10 s. One bucket of the backup is the smallest part.
