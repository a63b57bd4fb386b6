# Bug 2203: a large GRANT ignored timeouts

**Found by** an independent tester (a model).

**Symptom.** `GRANT` on 1,000 tables to 4,000 roles computed for minutes, despite a timeout and a cancel request.

**Cause.** Each grantee was found by a linear search, the staged changes were applied without a checkpoint, and the grants
were not charged. `REVOKE` and the checks of grant options were quadratic in the length of one list.

**Fix.** Roles have an index. `CatalogState.applyChanges` has a checkpoint before each change and edit; the state machine has
none, because an interrupt must not become an outcome. `Acl` uses hash sets, and the grants are charged before they are allocated.

**Test.** `CatalogLimitTest.grantsAndMergeClausesAreChargedToTheSession`.

**Cost.** None. The statement above gets 53200: its 28 million grants exceed a session's memory, an entry and the catalog.
