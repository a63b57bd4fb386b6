# Bug 2620: a swap of schemas left a concurrent load in the old schema

**Symptom.** A job copied a table to a new schema and swapped the two with `ALTER SCHEMA ... RENAME TO`. A concurrent load
committed before or after the job, and its row was only in the old schema. An independent tester, which is a model, found it.

**Cause.** The rename required nothing of the schema's tables, and a write required nothing of its table's schema.

**Fix.** The rename requires the rows of each table, as a rename of that table does. A load, `DELETE` or `UPDATE` requires
that its table's schema keeps its name.

**Test.** `ConcurrentDefinitionTest.refusesSchemaRenameAfterAConcurrentLoad` and `refusesCommitThatReliesOnAChangedFact`.

**Cost.** A write's catalog entry has one more precondition for each schema, and a rename's has up to four for each table.
This was not timed. Either can now fail with 40001 beside the other.
