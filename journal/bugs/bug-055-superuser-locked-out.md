# Bug 55: a read-only user could lock out the superuser

**Found by** the reviewer (a model).

**Symptom.** With 300 sessions of one user open, the superuser got 53300. 1,000 silent connections locked out everybody,
without an account.

**Cause.** No session was reserved, and a new connection was refused while 1,000 others had not logged in.

**Fix.** Only superusers get the last 3 of the 300 sessions. A new connection closes the oldest one that has not logged
in.

**Test.** `ListenerTest.reservesSessionsForSuperusers` and `admitsALoginBesideTheMaximumOfSilentConnections` fail
without the fix. The script passes.
