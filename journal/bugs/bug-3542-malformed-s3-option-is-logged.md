# Bug 3542: a session token with a line break was logged

**Found by** a model, while checking whether the secret of [bug 2641](bug-2641-misquoted-backup-call-stores-secret.md) still reaches a log. It ran 39 misquoted or failing calls on real processes,
and searched the history and the nodes' files. The forms of bugs 2641 and 3123 left no secret.

**Symptom.** A backup or export whose `session_token` had a line break, as one that is read from a file does, failed with XX000. The token was in `node.log`,
`system.queries` and `system.query_history`. A secret that was misquoted into `access_key_id` or `endpoint_url` was in `node.log`.

**Cause.** The JDK's errors quote an illegal header or port. An internal error is logged with all its causes.

**Fix.** `S3Client` refuses such options with 22023, and does not quote them. An independent tester (a model) then found that its older message
for an `endpoint_url` with a space still quoted the value. Both checks of the endpoint now share the message without it.

**Test.** `S3FaultTest.malformedOptionIsRefusedWithoutItsValue`.

**Cost.** None.
