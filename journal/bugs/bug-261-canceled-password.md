# Bug 261: a canceled `CREATE USER` gave XX000

**Found by** the record tester (a model).

**Symptom.** A timeout while a password was hashed gave an internal error in place of 57014.

**Cause.** The SCRAM library throws its own exception when its thread is interrupted.

**Fix.** `PasswordVerifier` uses the JDK's PBKDF2, which leaves the interrupt to the statement. A cancellation waits a
few milliseconds longer.

**Test.** `PasswordVerifierTest.leavesAnInterruptToTheStatement` fails without the fix.
