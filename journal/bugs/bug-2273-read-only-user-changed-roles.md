# Bug 2273: a READ ONLY user changed roles after SET ROLE

**Symptom.** After `SET ROLE`, a `READ ONLY` user set a writer's password, or made itself `READ WRITE`. An independent
tester, which is a model, found it.

**Cause.** Statements that change only roles skipped the check of the session's user, so that it can change its own password.

**Fix.** `AccessControl.checkRoleChange` refuses all such statements after `SET ROLE`, unless the session's user is a
superuser itself.

**Test.** `ConcurrentDefinitionTest.readOnlyUserChangesNoRoleAfterSetRole`.

**Cost.** None.
