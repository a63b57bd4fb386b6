# Bug 2124: a restore discarded a label that the target had too

**Found by.** Independent testers, which are models.

**Symptom.** `withdraw_load` succeeded and deleted nothing from the restored table.

**Cause.** The rows store the id of the label's first load, which differs between clusters. `LabelCommit.addTablesOf` discarded a label with
another id.

**Fix.** The label gains the restored tables with their checksums, and records the id that their rows have. Rewriting the ids would have
sent a map of all labels with each request.

**Test.** `RestoreTest.withdrawsARestoredLabelThatTheTargetHasUsedToo`.

**Cost.** A new component of a label, which is empty otherwise.
