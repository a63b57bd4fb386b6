# Bug 1381: DROP SCHEMA CASCADE failed on a materialized view

**Found by** an independent tester (a model), in the cleanup of generated schemas. No release has it.

**Symptom.** With a table and a materialized view of it in one schema, `DROP SCHEMA ... CASCADE` failed with
42P01, `view "v0" does not exist`, and dropped nothing.

**Cause.** `findDependents` returns the query of a materialized view, as a `View`. If `RelationChanges` reached
the materialized view through its table, it dropped that `View` as an ordinary view.

**Fix.** It resolves each dependent to the relation that it defines.

**Test.** `ResultCacheTest.droppedSchemaRemovesItsCoveringViews`.
