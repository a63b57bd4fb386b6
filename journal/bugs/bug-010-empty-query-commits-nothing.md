# Bug 10: an empty query reported idle without a commit

**Found by** the clients tester (a model).

**Symptom.** A pipelined `INSERT` and an empty query got an idle `ReadyForQuery`, and the row was rolled back at the
disconnect.

**Cause.** `Session.executeScript` committed with its last statement, and there was none.

**Fix.** An empty query commits as Sync does. A related false acknowledgment is gone too: a second Execute of a
completed portal repeated `INSERT 0 1` without inserting, and now gives 55000.

**Test.** `StatementOutcomeTest.commitsPipelinedInsertAtAnEmptyQuery` and `doesNotAcknowledgeACompletedPortalAgain` fail
without the fix. The script passes.
