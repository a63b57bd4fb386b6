# Bug 2008: a mistyped backup call stored the S3 secret

**Found by.** Independent testers, which are models.

**Symptom.** `SELECT trivet.backup(...)` left the key in `system.queries`, the history and the log.

**Cause.** Strings were masked only in a `CALL`, and a failed statement was cut only if it was not yet published. A query is published
before it is bound.

**Fix.** `SecretMarkers` has all markers. A statement that names a store's credentials or procedures is masked when its record is created. A
failed one is cut at its first marker, and its message hidden, also after its publication if it has credentials or did not bind.

**Test.** `QueryHistoryTest.mistypedCallLeavesNoSecret`.

**Cost.** A search of each statement's first 20,000 characters. A query with a word such as `password` that fails to bind is cut in the
history.
