# Bug 2044: `pg_total_relation_size('t')` failed with 22P02

**Found by.** Independent testers, which are models.

**Symptom.** So did `pg_relation_size`, `pg_table_size` and `pg_get_viewdef`.

**Cause.** Their bodies compared the argument with an OID.

**Fix.** A literal becomes a `regclass` literal, so that a view keeps its relation. Other text is looked up.

**Test.** `object_identifiers.txt`.

**Cost.** None.
