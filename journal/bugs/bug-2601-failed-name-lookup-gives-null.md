# Bug 2601: a name in a column was not read as an identifier, and a failed lookup gave NULL

**Found by.** Independent testers, which are models.

**Symptom.** `pg_total_relation_size(name)` and `name::regclass` were NULL for `Sales` and for a missing table, so a sum omitted them.
`'varchar(3)'::regtype`, `'int'::regtype` and casts of unknown types and schemas were NULL too. So `relnamespace <> 'pg_toast'::regnamespace`
rejected every row.

**Cause.** The lookups compared the text with a few spellings, and had no error path. The fix of [bug
2044](bug-2044-functions-refuse-relation-names.md) led the size functions there.

**Fix.** Unquoted parts are folded, type modifiers are ignored, and an unknown name gives 42P01, 42704 or 3F000. Clients name objects of PostgreSQL
that this catalog lacks, so `postgres-objects.properties` lists those of PostgreSQL 15. Such a type, and `pg_toast`, has its OID. Such a table of `pg_catalog` is
still NULL, but no longer every name that starts with `pg_`. An unknown OID prints as its number, and not as NULL.

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL, and `DocumentedDifferenceTest.unknownTypeOrSchemaNameIsAnError`.

**Cost.** A cast to `regtype` binds about 500 rows of spellings. A table has no row type here, so its name gives 42704.
