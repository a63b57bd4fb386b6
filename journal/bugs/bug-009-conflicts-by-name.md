# Bug 9: conflicts identified a table by its name

**Found by** the storage tester (a model).

**Symptom.** Two overlapping `INSERT ... SELECT; DROP; CREATE` both committed and duplicated rows. After a rename,
`TRUNCATE` destroyed an unseen load.

**Cause.** `ReadSet` kept the version of the first query by name. A renamed table had none, and a recreated one had no
later row change.

**Fix.** It keeps that version by table id, and also what each committed name denoted. Truncating, dropping, renaming,
creating or changing rows under a name that has since got another meaning gives 40001. So does a `DROP ... IF EXISTS`
that finds the queried table gone. The stored preconditions are unchanged.

**Test.** All five cases of `TransactionConflictTest.followsAReadTableThroughRenameAndReplacement` fail without the fix.
`commitsItsOwnSwapOfReadTables` guards against false conflicts. The script passes.
