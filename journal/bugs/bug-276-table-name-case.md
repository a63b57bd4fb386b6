# Bug 276: the loader filled another table than SQL reads

**Found by** the clients tester (a model).

**Symptom.** `--create --replace Ärzte` created `ärzte` beside `Ärzte`.

**Cause.** The loader lowered all letters, and SQL only ASCII ones. It also looked for a name of over 63 bytes without
truncating it.

**Fix.** Both use `Identifiers`. The column names of `--create` stay all lower case, as documented.

**Test.** `AmbiguousTextTest.tableNameIsReadAsInSql` fails without the fix.
