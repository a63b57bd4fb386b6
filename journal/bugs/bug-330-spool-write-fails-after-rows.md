# Bug 330: a spool's last write failed after rows were sent

**Found by** a tester (a model), by reading.

**Symptom.** With a file size limit on the coordinator's process, a client got 130,048 of 288,000 rows, and then 58030 for a write.

**Cause.** Nothing flushed the result spool. Its last writes were still queued when the query succeeded, so only a read found their error.

**Fix.** Local and distributed queries flush the spool before they succeed, as workers do with their outputs.

**Cost.** A result over 4 MB waits for its last writes.

**Test.** `TemporaryDiskTest.resultSpoolIsWrittenBeforeTheFirstRowIsSent` fails without the fix. On real processes, 60 result sizes
around the limit each gave all rows or none.
