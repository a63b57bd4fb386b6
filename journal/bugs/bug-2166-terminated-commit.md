# Bug 2166: a terminated commit reported a definite error

**Found by** an independent tester (a model).

**Symptom.** `pg_terminate_backend` during a commit gave 57P01, although the commit was applied.

**Cause.** `Connection.attempt` replaced the statement's error, also 08007, with that of the termination.

**Fix.** The connection ends with the 08007. A termination between a completed `COMMIT` and the end of its request gives
08007 too, because a driver raises the error for the whole request. That second case was found by reading, and has no
test.

**Test.** `UnknownOutcomeTest.terminationKeepsTheUnknownOutcome`.

**Cost.** None.
