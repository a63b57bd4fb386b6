# Bug 3123: three more spellings of an S3 secret stayed in the history

**Found by** an independent tester (a model), as a gap in the fix of bug 2641.

**Symptom.** The history kept the secret of `"secret_access_key: X"` in a backup call, of the location `xx://user:X@bucket`, and of the alias `"secret_access_key=X"`.

**Cause.** Only strings were masked, and only `name=` marked a credential in an error.

**Fix.** A backup, restore or export call whose arguments are not all strings or parameters is recorded without them, whatever their spelling.
A recorded error is also cut after `name:`, and before the user information of a URL. A quoted identifier with such a credential is masked like a string.

**Test.** `MisquotedCredentialTest`.

**Cost.** The history omits computed arguments of these calls, whose strings it had masked anyway.
