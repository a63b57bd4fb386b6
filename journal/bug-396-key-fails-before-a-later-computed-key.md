# Bug 396 (open): a join key fails on a row that a later computed key removes

**Found by** a tester of the SQL fixes (a model).

**Symptom.** In the retry after an error, `a.code::int = b.id` raises 22P02 on a row that `a.id = c.id - 1` removes. 259d100 answered, and PostgreSQL does after `ANALYZE`.

**Cause.** `JoinKeyGuards` checks each key's errors before it applies the later keys that can fail.

**Not fixed.** Applying all other keys first would silently drop a row on which two keys fail. No other fix was tried.

**Test.** `UnneededRowErrorsTest`, an expected failure.
