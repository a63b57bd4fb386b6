# Bug 2920: a swap of schemas reverts a concurrent `DROP SCHEMA`

**Found by** an independent tester (a model), as a gap in the fix of bug 2903. ded4da57 has it too.

**Symptom.** A transaction copies the tables of `live` to `rebuilt`. Another drops `live`. The first renames `rebuilt` to `live` and commits, so the dropped tables are back.

**Cause.** A rename required only what was read in the renamed schema, not what its new name had denoted.

**Fix.** It also requires that the new name, if a relation was read there, still denotes that schema.

**Test.** `ConcurrentDefinitionTest.refusesSchemaSwapAfterAConcurrentSchemaDrop`.

**Cost.** Such a swap gives 40001.
