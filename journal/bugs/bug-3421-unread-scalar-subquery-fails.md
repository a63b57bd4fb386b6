# Bug 3421: a scalar subquery in an unread column raised 21000

**Found by** an independent tester (a model). Release ded4da57 has it too.

**Symptom.** `count(*)` of a view failed if a lookup in one of its columns had a duplicate key. PostgreSQL answers.

**Cause.** `ColumnPruner` kept the `SINGLE` join, which checks for a second row, although none of its right columns was read.

**Fix.** It removes that join, as it does a `MARK` join whose mark is unread. Both emit each left row once. A subquery whose value is
read, even a constant one, reads a right column and keeps its check.

**Test.** `subqueries.sql`.

**Cost.** None.
