# Bug 735: the unnamed statement survived a failed Parse

**Found by** the clients tester (a model), as a lead.

**Symptom.** A later Bind ran the earlier statement. PostgreSQL gives 26000.

**Cause.** Only a successful Parse replaced it.

**Fix.** Parse closes it first.

**Test.** `ProtocolTest.failedParseClosesTheUnnamedStatement` fails without the fix.
