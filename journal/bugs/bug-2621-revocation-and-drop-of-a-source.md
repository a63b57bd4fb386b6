# Bug 2621: a copy committed after REVOKE and DROP of its source

**Symptom.** `REVOKE SELECT` on the source of an open copy failed its commit, but not if the source was then dropped. An
independent tester, which is a model, found it.

**Cause.** `RetainedPrivilege` holds for every dropped object.

**Fix.** Before the commit, `PrivilegeUses` checks the dropped objects if any privilege was revoked since their use. A retained
table has the grants at its drop. Any other object counts as having none. The log and its replay are unchanged, so a
revocation and a drop that both fall between this check and the commit's entry are not detected.

**Test.** `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact` and `commitsBesideAnIndependentChange`.

**Cost.** One lookup for each privilege of a write. If its source view was dropped, an unrelated revocation also gives 40001.
