# Bug 3360: a copy gets other columns through a view of a replaced schema (open)

**Found by** an independent tester (a model). It is a remainder of [bug 3340](bug-3340-copy-of-a-source-in-another-schema.md), and ded4da57 has it too.

**Symptom.** `CREATE TABLE copy (LIKE live.source)`, a concurrent swap of the schema, and `INSERT INTO copy TABLE live.source_view` store exchanged values. Two variants with the search path do too.

**Cause.** A read through a view records no lookup of the table's name.

**Left to try.** Require the first `SameSchema` of each schema name after the creation of a table. That misses the two variants.

**Test.** `ConcurrentDefinitionTest.refusesCopyThroughAViewOfAReplacedSchema` is the expected failure.
