# Bug 2062: TRUNCATE after an AS OF query removed a concurrent load

**Symptom.** A load that committed between `INSERT ... FOR SYSTEM_TIME AS OF` and `TRUNCATE` was lost. An independent tester,
which is a model, found it.

**Cause.** Each binder had to report a read twice, for the privilege check and for the read set. `PastTableBinder` did only
the first.

**Fix.** `BindContext` derives the read relations from the uses whose privileges are checked. A dropped table counts as read
too.

**Test.** `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** None.
