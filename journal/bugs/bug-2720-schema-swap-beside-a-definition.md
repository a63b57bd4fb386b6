# Bug 2720: `TRUNCATE`, `DROP` and `ALTER` committed into the old schema after a swap

**Found by** an independent tester (a model).

**Symptom.** A transaction truncated, dropped or altered `live.t`. Another one copied the table to a new schema, and swapped the two schemas. The first
then committed, and `live.t` was unchanged. ded4da57 has this too.

**Cause.** The fix of [bug 2620](bug-2620-schema-swap-beside-a-load.md) required the schema's name only in loads and row changes.

**Fix.** `ReadSet` requires it with every requirement of a relation's definition or name, and the two separate calls are gone. That also covers views,
refreshes, `UNDROP`, and a relation that is created in the schema or moved there. Grants and comments follow the object, as in a swap of tables.

**Test.** Twelve cases of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`, of which eleven failed without the fix.

**Cost.** Such a catalog entry has one more precondition for each schema, and fails with 40001 beside a rename of that schema.
