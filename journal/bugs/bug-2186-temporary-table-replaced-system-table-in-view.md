# Bug 2186: a temporary table replaced a system table inside another user's view

**Symptom.** A reader created a temporary `pg_auth_members`, which lifted the row filter of a view. An independent tester,
which is a model, found it.

**Cause.** A view's names went through the reader's resolver with another path, which still tries the temporary schema first.

**Fix.** `ViewNames` resolves the names and `regclass` literals of a view, and has no access to the session. A default cannot
name a relation.

**Test.** `ViewNamesTest.temporaryTableReplacesNoSystemTable`.

**Cost.** None.
