# Bug 2603: `pg_total_relation_size($1)` refused a table's name

**Found by.** Independent testers, which are models.

**Symptom.** After the fix of [bug 2044](bug-2044-functions-refuse-relation-names.md), a parameter without a type, as psycopg sends a
string, still gave 22P02.

**Cause.** Its type was inferred from the comparison with an OID.

**Fix.** It is text, which may be a name or an OID.

**Test.** `object_identifiers.txt`.

**Cost.** None.
