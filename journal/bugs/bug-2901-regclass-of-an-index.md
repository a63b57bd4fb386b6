# Bug 2901: a function of the `regclass` of an index gave 42P01

**Found by** an independent tester (a model).

**Symptom.** `has_table_privilege(oid::regclass, 'SELECT')` over `pg_class` failed once a table had a primary key. It worked in ded4da57.
The size functions failed likewise.

**Cause.** A cast from an OID is a text, which the function resolves again. The fixes of bugs 2601 and 2700 made a failed lookup an error,
and `RelationOids` listed no indexes.

**Fix.** `RelationOids` lists the indexes for a name in a column. The functions give NULL for a cast from an OID without a relation.
A literal that names an index is [bug 3121](bug-3121-regclass-literal-of-an-index.md).

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL.

**Cost.** The lookup of a name in a column has up to four more rows for each key.
