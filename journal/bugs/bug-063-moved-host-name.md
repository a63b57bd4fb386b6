# Bug 63: a coordinator with a new address ran no query

**Found by** the operator tester (a model).

**Symptom.** No worker connected to it.

**Cause.** Names were resolved once, at the start.

**Fix.** Each dial of a named node starts a background lookup, whose result the next dial uses. A failed lookup keeps
the old address. Literal addresses cost nothing.

**Test.** `NodeIdentityTest.nodeIsFoundAfterItsNameHasMovedToAnotherAddress`. It fails without the fix, and the
reproduction script passes with it.
