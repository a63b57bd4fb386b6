# Bug 3026: `REPEATABLE READ` changed access from an outdated catalog

**Found by** an independent tester (a model). ded4da57 has this too.

**Symptom.** `CREATE TABLE` applied default privileges that had been revoked since the snapshot. `DROP OWNED`, `REASSIGN OWNED` and `ON ALL TABLES` missed newer objects, and committed.

**Cause.** They read only the snapshot.

**Fix.** `AccessControl.createProperties` and `checkNoNewObjects` compare it with the latest state, and give 40001 if the statement would differ.

**Test.** `ConcurrentDefinitionTest.refusesChangeOfAccessFromAnOutdatedSnapshot`.

**Cost.** Those three statements scan the catalog once more, if their snapshot is old.
