# Bug 2682: a change of columns selected another `REPEATABLE` sample (partly open)

**Found by.** Independent testers, which are models.

**Symptom.** After `ADD COLUMN` or `DROP COLUMN`, the same seed selected other rows. PostgreSQL keeps them, although it promises that only for an
unchanged table. ded4da57 kept them unless the new column had a default.

**Cause.** The fix of [bug 2308](bug-2308-compaction-changes-a-repeatable-sample.md) hashes all columns.

**Fix.** Trailing NULLs do not count, which covers `ADD COLUMN` without a default. A column that was added with a default is not hashed. It only
orders the rows that are equal in all other columns, so neither adding nor dropping it selects other rows.

**Open: dropping any other column changes the sample.** No function of the table's contents avoids that. The sample of `(a, b)` would have to
project to that of `(a)` and to that of `(b)`, which are the same for every pairing of their values. So a fix needs an id that compaction stores with each row.

That was designed and not built. The id must survive rewrites, so it is a hash of the first address, and its 8 bytes do not compress. They would
add to each row of every compacted or resized table, sampled or not. A restore assigns new load ids, so it would also change the samples that it
now keeps. The fix of bug 2308 stays, because compaction changed a sample at any time, whereas this takes a user's DDL.

**Test.** `RepeatableSampleTest`. The last step of `sampleIsEqualAfterAChangeOfOtherColumns` is an expected failure.

**Cost.** One more digest for each such column. Among rows that differ only in those columns, a change of one can select others.
