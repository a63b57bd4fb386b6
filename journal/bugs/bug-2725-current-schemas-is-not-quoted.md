# Bug 2725: `current_schemas` did not quote its elements

**Found by** an independent tester (a model).

**Symptom.** `nspname = ANY (current_schemas(false))` missed the schemas `"a,b"` and `"null"`, and gave 22P02 for a name with a quote.

**Cause.** The function joined the names with commas.

**Fix.** It quotes an element where PostgreSQL does.

**Test.** `schemas.txt`, which also runs in PostgreSQL.

**Cost.** None.
