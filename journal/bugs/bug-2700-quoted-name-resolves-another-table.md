# Bug 2700: a relation name in a column resolved to another table

**Found by** an independent tester (a model).

**Symptom.** With the tables `"a.b"` and `a.b`, or `"c""d"` and `cd`, `name::regclass` and the size functions used the older table for both names.
So did `has_table_privilege`, which also gave NULL for `CD` and for a missing table.

**Cause.** The lookup key was the name without its quotes.

**Fix.** The key escapes the dots and quotes within quotes. `has_table_privilege` resolves a name in a column as a `regclass`.

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL.

**Cost.** None.
