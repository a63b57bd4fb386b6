# Bug 386: more passwords failed in libpq

**Found by** the tester of the loader's fixes (a model).

**Symptom.** Passwords with U+0341, or with a compatibility character beside Hebrew letters, could not log in.

**Cause.** libpq checks characters and directions before NFKC, and the library after it.

**Fix.** `PasswordVerifier` uses libpq's order.

**Test.** Three cases of `PasswordVerifierTest.normalizesAsLibpqDoes` fail without the fix.
