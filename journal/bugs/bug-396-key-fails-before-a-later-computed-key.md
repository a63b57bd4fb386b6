# Bug 396: a join key failed on a row that a later computed key removes

**Found by** a tester of the SQL fixes (a model).

**Symptom.** In the retry after an error, `a.code::int = b.id` raised 22P02 on a row that `a.id = c.id - 1` removes. 259d100 answered, and PostgreSQL does after `ANALYZE`.

**Cause.** `JoinKeyGuards` checked each key's errors before it applied the later keys that can fail.

**Fix.** If that plan fails, `GuardedRetry` runs one in which each later key either holds or fails too, with a branch for each combination.
Applying the later keys alone would silently drop a row on which two keys fail, and the test "holds or fails" would be a nested loop.

**Cost.** A statement with a real error and two such keys runs three times, not twice. The branches double or triple with each key, and
beyond the limit of 5,000 operators the error stays (bug 114).

**Test.** The first queries of `fallible_keys.sql`. Of 200 generated joins of three to five tables, whose results were computed without a
database, 15 raised an unneeded error before the fix, and none after it.
