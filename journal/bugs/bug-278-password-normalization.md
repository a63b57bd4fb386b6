# Bug 278: libpq could not log in with some accepted passwords

**Found by** the clients tester (a model).

**Symptom.** A password with U+200B or U+1D2C failed at the login, and a lone U+00AD gave XX000.

**Cause.** The server used pgjdbc's variant of SASLprep.

**Fix.** It follows PostgreSQL in these three cases. As with PostgreSQL, it is now pgjdbc that cannot use such a new
password.

**Test.** Three cases of `PasswordVerifierTest.normalizesAsLibpqDoes` fail without the fix.
