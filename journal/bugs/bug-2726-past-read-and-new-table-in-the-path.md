# Bug 2726: `TRUNCATE` removed a new table's rows after an `AS OF` query of a dropped one

**Found by** an independent tester (a model).

**Symptom.** A transaction read the past of a dropped table. Another one created a table of that name in another schema of the search path, or
in a new schema of the old name. The first one's `TRUNCATE` removed its rows. ded4da57 has this too.

**Cause.** The fix of bug 2622 recorded only the dropped table's own key as free. A lookup that found no live relation recorded none of its schemas.

**Fix.** Such a query records a lookup of all schemas that the name tries, and `ResolvedNames` treats it like any other.

**Test.** `ConcurrentDefinitionTest.refusesTruncationOfANewTableInAnotherSchemaOfThePath`.

**Cost.** None.
