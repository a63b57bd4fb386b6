# Bug 342: a frozen coordinator left the next one 1 ms to connect

**Found by** the lead developer (a model), from an occasional failure of `LoadSessionTest`.

**Symptom.** After waiting for a frozen first host, the loader sometimes failed to connect to the second.

**Cause.** pgjdbc's `connectTimeout` is one budget for all hosts, with a minimum of 1 ms for each.

**Fix.** `SqlUrl` adds the time that the other hosts' logins may take.

**What remains.** By reading, a host that drops TCP handshakes still uses up the whole budget, which is now longer. That
was not reproduced.

**Test.** `LoadSessionTest.secondHostHasTimeForItsHandshake` fails without the fix.
