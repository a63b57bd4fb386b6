# Bug 2703: the parameter of a size function could not be compared with an OID

**Found by** an independent tester (a model).

**Symptom.** `SELECT pg_total_relation_size($1) FROM pg_class WHERE oid = $1` gave 42883. It worked in ded4da57.

**Cause.** The fix of [bug 2603](bug-2603-size-function-refuses-a-parameter.md) inferred text for the parameter.

**Fix.** The function infers nothing, so the parameter is text only if no other use gives it a type.

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL.

**Cost.** None.
