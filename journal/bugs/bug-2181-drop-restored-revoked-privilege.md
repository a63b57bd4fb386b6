# Bug 2181: a drop gave a revoked privilege back to an open transaction

**Symptom.** After `REVOKE SELECT` and `DROP TABLE`, a `REPEATABLE READ` transaction read the table again, and with `AS OF`
also later rows. An independent tester, which is a model, found it.

**Cause.** For an object that the latest catalog lacks, the access check fell back to the snapshot's grants.

**Fix.** A retained table has the grants at its drop. Other dropped objects leave nothing, so the catalog counts revocations.
The snapshot's grants hold while the count is unchanged; otherwise the statement gets 40001, unless the role needs no grant.
Refusing every dropped object would have failed the readers of views that a job rebuilds.

**Test.** `DroppedObjectAccessTest`.

**Cost.** Catalog format 7 has one more counter and edit. An unrelated revocation can cause that 40001.
