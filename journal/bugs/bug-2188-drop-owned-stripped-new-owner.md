# Bug 2188: DROP OWNED stripped a new owner of its privileges

**Symptom.** `DROP OWNED` revoked a role's grants on a table that another transaction had meanwhile given to that role. An
independent tester, which is a model, found it.

**Cause.** The revocation required no unchanged owner.

**Fix.** It does now.

**Test.** `ConcurrentDefinitionTest.refusesDropOwnedAfterTheRoleBecameTheOwner`.

**Cost.** None.
