# Bug 2601: a name in a column was not read as an identifier, and a failed lookup gave NULL (partly open)

**Found by.** Independent testers, which are models.

**Symptom.** `pg_total_relation_size(name)` and `name::regclass` were NULL for `Sales` and for a missing table, so a sum omitted them.
`'varchar(3)'::regtype` was NULL too.

**Cause.** The lookups compared the text with a few spellings, and had no error path. The fix of [bug
2044](bug-2044-functions-refuse-relation-names.md) led the size functions there.

**Fix.** Unquoted parts are folded, type modifiers are ignored, and a missing relation gives 42P01. **An unknown `regtype` or `regnamespace`
is still NULL.** Clients compare with PostgreSQL's types that this catalog lacks, such as `'trigger'::regtype`, so an error needs a list of
those.

**Test.** `object_identifiers.txt`. `DocumentedDifferenceTest.unknownTypeOrSchemaNameIsAnError` is an expected failure.

**Cost.** None.
