# Bug 2022: a `regclass` from a name had the text of its OID

**Found by.** Independent testers, which are models.

**Symptom.** `'t'::regclass::text` was a number, so catalog filters lost rows. `regtype` and `regnamespace` did the same.

**Cause.** There is no such type: a cast from a name gave an integer, and nothing remembered its origin.

**Fix.** `ObjectIdentifiers` records those values through subqueries, CTEs, set operations, `VALUES` and conditionals. Casts and assignments
to text, concatenation, `format` and the result columns get the name. Representing every such value by its name was rejected, because
clients compare them with OID columns.

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL.

**Cost.** One more catalog lookup where the text is needed. A program that read the number from a result column must cast it to `oid`.
