# Bug 2682: a change of columns selected another `REPEATABLE` sample (partly open)

**Found by.** Independent testers, which are models.

**Symptom.** After `ADD COLUMN` or `DROP COLUMN`, the same seed selected other rows. ded4da57 and PostgreSQL keep them.

**Cause.** The fix of bug 2308 hashes all columns.

**Fix.** Trailing NULLs no longer count, which covers `ADD COLUMN` without a default. **A dropped column, or one that is added with a
default, still changes the sample.** Only a stored row id ends both this and bug 2308. That fix stays, because compaction changed a sample
at any time, whereas this takes a user's DDL.

**Test.** `RepeatableSampleTest.sampleIsEqualAfterAChangeOfOtherColumns`, whose second half is an expected failure.

**Cost.** None.
