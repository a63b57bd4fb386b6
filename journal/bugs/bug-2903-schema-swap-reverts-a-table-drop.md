# Bug 2903: a swap of schemas reverted a concurrent drop of a table

**Found by** an independent tester (a model).

**Symptom.** A transaction copied `live.customers` to a new schema, another session dropped or moved that table, and the transaction swapped
the schemas. The table was back with its rows. ded4da57 has this too.

**Cause.** A rename or drop of a schema required only the tables that the schema had at that statement.

**Fix.** Both also require that each name that the transaction has read in the schema denotes the same relation.

**Test.** `ConcurrentDefinitionTest.refusesSchemaSwapAfterAConcurrentTableDrop` and `dropsSchemaAfterItsOwnTableDrop`.

**Cost.** Such a transaction gives 40001 even if it made no copy of the relation that it queried.
