# Bug 815: a client of a frozen coordinator waited forever

**Cause.** `statement_timeout` runs in the frozen process. Its kernel completes handshakes and answers keepalives, and no
client had a timeout of its own.

| Option | Result |
|---|---|
| A read timeout for `trivet load` | It must exceed the longest statement, which is over 30 minutes for `finish_load`, and unbounded if `statement_timeout` is 0. |
| Probing the coordinator while a statement is pending | Chosen (`CoordinatorWatchdog`). A probe is a login with the load's own settings, so it takes the same route. Any reply counts, even a refusal. A statement under 10 s causes none. |
| `connect_timeout` and keepalives in the printed URLs | Chosen. They cover a login, and a frozen or unreachable machine. |
| `tcp_user_timeout` | Rejected: Linux also applies it to a closed receive window, so it would fail a healthy `COPY` under backpressure. |

**Limit.** libpq has no read timeout, so no URL ends psql's wait for a statement of a frozen process. The docs name a deadline.
The URL of `status --json` is unchanged, because programs append their own parameters to it.

**Test.** `FrozenCoordinatorTest` stops a real process. The keepalives and the pgjdbc URL in the docs have no test.

**Open.** `FrozenCoordinatorTest.statementTimeoutEndsTheWaitForAFrozenCoordinator` is the expected failure for the limit. Only another process on the
coordinator's machine could close its sockets, by killing it. That was not tried.
