# Bug 530: a late worker with the only record of DDL stopped nothing

**Found by** the tester (a model) who tried to break the fix of bug 301.

**Symptom.** A rolled-back catalog kept returning truncated rows with all nodes up.

**Cause.** Only the check at the start compared the mark of a single record.

**Fix.** The leader compares it in each round, and records the result in the catalog.

**Test.** The second case of `CoordinatorRollbackTest.lostDefinitionIsNoticedAlthoughOnlyOneWorkerRan`. The tester's
script passes.
