# Bug 59: a failed statement was listed as finished

**Found by** the history and web testers (models).

**Symptom.** A statement that failed at its commit, or while it sent rows, was `finished` in `system.queries`.

**Cause.** Its record ended before both steps.

**Fix.** The record ends just before the reply. That of an autocommit write in the extended protocol ends with the
commit at Sync. Earlier statements of the same transaction have had their replies, and stay `finished`, as in a block.
The elapsed time now includes sending the rows.

**Test.** `StatementOutcomeTest.listsAStatementWhoseCommitFailsAsFailed` and
`failsTheCursorOfAFetchThatIsCanceledWhileItSendsRows` fail in both protocols without the fix. The script passes.
