# Bug 2902: a `regclass` compared with a subquery gave an internal error

**Found by** an independent tester (a model).

**Symptom.** `oid::regclass IN (SELECT name::regclass FROM names)` gave XX000. ded4da57 gives 42883.

**Cause.** The fix of [bug 2702](bug-2702-regclass-beside-a-literal.md) converts the compared identifier to its name. That lookup is a join,
and was added to the outer query, which lacks the subquery's column.

**Fix.** `ObjectIdentifiers.convertComparedRows` adds the lookup to the subquery's plan.

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL.

**Cost.** None.
