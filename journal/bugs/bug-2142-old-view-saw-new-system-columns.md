# Bug 2142: an old view with a star of a system table returned other columns

**Symptom.** After an upgrade, such a view had the values of new system columns under its old names. An independent tester,
which is a model, found it.

**Cause.** A view expands `*` at each read, and pinned only the columns of stored relations.

**Fix.** A view has a `systemVersion`, and `added-columns.properties` lists what each catalog format added, which the view
does not see. The version of a stored view follows from its form. Formats 5 and 6 look the same for a view without
dependencies that may have been replaced, so it gets format 5 if its text then returns exactly its stored columns. Two leads
proved true and are fixed with it: `pg_get_viewdef` kept a `*` after `ADD COLUMN`, and now lists the visible columns in a
subquery where that matters; and a `regclass` literal of a dropped table in a view of format 5 or older failed, and is NULL
again.

**Test.** `LegacyViewTest.viewSeesTheSystemTablesOfItsRelease` and `ViewNamesTest.definitionOmitsAnAddedColumn`.
`CatalogDefinitionsTest` fails if a new system column is not listed.

**Cost.** Catalog format 7 stores one more number for each view. A view that was created under ded4da57, and reads the
surplus columns of such an old view, fails until the old view is replaced.
