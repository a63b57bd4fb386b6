# Bug 3121: a literal that names an index was no `regclass`

**Found by** an independent tester (a model).

**Symptom.** `'t_pkey'::regclass` gave 42P01, `to_regclass('t_pkey')` was NULL, and `indexrelid::regclass IN ('public.t_pkey')` matched nothing.
The size and the privileges of an index were NULL.

**Cause.** A constant name was resolved only among stored relations, and a key's index is not stored.

**Fix.** `ListedKey.findIndex` resolves a name that denotes no table or view along the search path. An index has the size 0, and only its table's owner has privileges on it.

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL.

**Cost.** One pass over the keys for a name that denotes no table or view.
