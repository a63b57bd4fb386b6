# Bug 2641: a misquoted backup call stored the S3 secret

**Found by** an independent tester (a model).

**Symptom.** `CALL trivet.backup` with all arguments in one string, or in double quotes, left the key in the history and the log.

**Cause.** An error about the location or the endpoint quotes that argument, and counted as safe. Only strings were masked in the text.

**Fix.** Each recorded error, and the masked text of a statement that takes secrets, is cut after `secret_access_key=` or `session_token=`.
Other spellings are [bug 3123](bug-3123-other-spellings-of-a-secret.md).

**Test.** `MisquotedCredentialTest`.

**Cost.** One search of each recorded error.
