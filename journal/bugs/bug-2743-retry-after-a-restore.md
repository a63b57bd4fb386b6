# Bug 2743: a restore ended the recognition of a volatile retry

**Found by.** An independent tester, which is a model. ded4da57 has it too.

**Symptom.** After a restore, the true retry of a labeled `INSERT INTO facts SELECT id, now() FROM stage` gave 42710. Nothing was lost or stored twice.

**Cause.** `SourceHash` covers the id and the versions of each table that the statement reads, in the order of their schemas' ids. A restore changes all of these.

**Fix.** A restored table has the id and the versions from the backup as its `origin`, until its rows or its definition change. A restored schema gets an
id near its old one, which keeps their order.

**Test.** `RestoreTest.skipsAVolatileRetryOnlyWhileItsRestoredSourcesAreUnchanged`.

**Cost.** A new catalog change, and four numbers for each restored table. A table that an earlier release has restored has no origin.
