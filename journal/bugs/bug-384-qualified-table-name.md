# Bug 384: a qualified name loaded another table

**Found by** the tester of the loader's fixes (a model).

**Symptom.** `--create --replace "public"."sales"` filled a new table. `--create loads` failed.

**Cause.** The loader removed only an unquoted `public.`, and looked for the table in all schemas.

**Fix.** It accepts quoted qualifiers and the database, and looks only in `public`.

**Test.** Two cases of `AmbiguousTextTest` fail without the fix.
