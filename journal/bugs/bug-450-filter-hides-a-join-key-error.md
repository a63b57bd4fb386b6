# Bug 450: a later filter hid the error of a join key

**Found by** the developer (a model), with generated joins whose results were computed without a database.

**Symptom.** `SELECT id FROM (SELECT a.id FROM a JOIN b ON a.code::int = b.id GROUP BY 1) s WHERE id > 0` silently left out a row whose
code is no number. PostgreSQL raises 22P02. 41 of 200 generated joins lacked their error.

**Cause.** The branch that raises a key's error (bug 114) had NULL constants as its columns. A filter that was pushed into it became false,
and the optimizer removed the branch.

**Fix.** The branch has the row's real columns. None of the 200 joins lacks its error.

**Test.** The fourth query of `fallible_keys.sql`.
