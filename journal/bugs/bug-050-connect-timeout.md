# Bug 50: a frozen first coordinator hung `trivet load`

**Found by** the clients tester (a model).

**Symptom.** It waited despite `connect_timeout=3`.

**Cause.** pgjdbc's timeout covers only the TCP handshake.

**Fix.** `SqlUrl` applies the value, or 30 s, to each read until the login ends. pgjdbc may wait twice at one host, with
and without TLS.

**Test.** `LoadSessionTest.connectTimeoutSkipsHostThatAcceptsButNeverReplies` fails without the fix. The script passes,
but its one run on 259d100 passed too, for an unknown reason. The same steps in a shell hung 259d100 for the 60 s
allowed, while the fixed loader reached the second host and ended in 11 s.
