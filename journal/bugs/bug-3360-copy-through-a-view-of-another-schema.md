# Bug 3360: a copy got other columns through a view of a replaced schema

**Found by** an independent tester (a model). It is a remainder of [bug 3340](bug-3340-copy-of-a-source-in-another-schema.md), and ded4da57 has it too.

**Symptom.** `CREATE TABLE copy (LIKE live.source)`, a concurrent swap of the schema, and `INSERT INTO copy TABLE live.source_view` stored exchanged values.
So did two variants with the search path, and a load of the copy into a table that had taken the source's name.

**Cause.** The fixes of bugs 3202, 3301 and 3340 each tested whether the second read is of the same source as the first. It can have any name.

**Fix.** `CopiedColumns` replaces those three checks, and relates no read to another. When a commit changes the columns of a name that was read up to a
table's creation, it keeps the state before that commit. Each name that a later statement reads or loads must have the columns of that state.
So either the created table, or each later statement, has the columns of a serial order. The log stores nothing new.

**Test.** `ConcurrentDefinitionTest.refusesCopyThroughAViewOfAReplacedSchema`, `refusesCopyAfterTheSourceRegainsItsFirstColumns`,
`refusesCopyAfterAGrantRedirectsTheSourceName`, and four cases of `refusesCommitThatReliesOnAChangedFact`.

**Cost.** Changes of two unrelated names can give 40001: one that was read before the creation, and one after it. A swap for a table with the same
columns no longer does. A transaction compares its names after each concurrent commit, and retains up to 16 states. It [merges further ones](bug-3601-state-limit-fails-an-unchanged-table.md).
