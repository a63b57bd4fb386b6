# Bug 142: a row inequality with two subqueries failed

**Found by** the SQL tester (a model).

**Symptom.** `(year, (SELECT month ...)) < ANY (SELECT ...)` failed with XX000.

**Cause.** A row comparison is a `CASE`, whose condition guarded the field's subquery. That condition reads the other subquery's rows,
which are not joined yet.

**Fix.** A condition that reads the rows of an `ANY` subquery guards nothing.

**Cost.** The field's subquery runs also for rows that an earlier field decides, and can raise its error there.

**Test.** The first part of `subquery_operands.sql`. The script passes.
