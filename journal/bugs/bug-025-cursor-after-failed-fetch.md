# Bug 25: a cursor skipped rows after a failed fetch

**Found by** the clients tester (a model).

**Symptom.** After a timed-out `FETCH`, the next one went on without 15,612 rows.

**Cause.** A portal had no failed state, and its position advances before rows are delivered.

**Fix.** Any error of a statement fails every portal that it has advanced, in either protocol, and later fetches give
55000. By reading, a suspended `FETCH` whose cursor was then moved or closed also ended early without an error. It now
gives 0A000, and the cursor moves past all of its rows.

**Test.** `StatementOutcomeTest.failsTheCursorOfAFetchThatIsCanceledWhileItSendsRows`. On the old code it already fails
at the wait for the canceled record (bug 59). The script fails there with the lost rows, and passes now.
