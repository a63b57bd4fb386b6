# Bug 47: a session hung after a refused `COPY` message

**Found by** the clients and isolation testers (models).

**Symptom.** After a `COPY` failed with 53200, no later query got a reply.

**Cause.** The next refused CopyData counted as a failed extended-query message, so the connection waited for a Sync.

**Fix.** Outside a `COPY`, invalid CopyData, CopyDone and CopyFail messages are ignored like valid ones.

**Test.** `ClientLimitTest.answersAQueryAfterARefusedMessageOfAFailedCopy` fails without the fix. The script passes.
