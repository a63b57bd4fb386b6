# Bug 2921: a `regclass` matches an index of another schema

**Found by** an independent tester (a model). The fix of [bug 2902](bug-2902-regclass-in-a-subquery.md) exposed it, and no release has it.

**Symptom.** Two schemas of the search path have an index `pk`. `indexrelid::regclass IN (SELECT name::regclass ...)` matches both.

**Cause.** An index was printed without its schema whenever its table was visible, and that text is compared.

**Fix.** An index is visible if no earlier schema of the path has a relation or an index of its name.

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL.

**Cost.** One more pass over the keys for each listing of `pg_class`.
