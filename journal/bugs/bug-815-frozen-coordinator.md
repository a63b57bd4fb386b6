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

**Open.** `FrozenCoordinatorTest.statementTimeoutEndsTheWaitForAFrozenCoordinator` is the expected failure for the limit.

**Why no fix meets the timeout.** libpq waits until the socket has data or is closed. The frozen process's kernel acknowledges the request and
each keepalive, so nothing on the network or on another node can end that wait. Something on the coordinator's machine must close the socket.

| Option | Result |
|---|---|
| A second process that kills the coordinator, or holds its sockets and shuts them down | A frozen container freezes it too. |
| A POSIX timer that sends `SIGKILL`, and that the coordinator keeps postponing | It works on a prototype server outside Trivet: with 3 s, the client of the stopped process got a reset after 2.8 s. |

The timer must be armed before the freeze, and so before the statement is sent. To honor a `statement_timeout` of 1 s, it must kill the coordinator
at every pause of 3 s, such as a garbage collection or an overloaded host. That ends all its sessions, and a second such pause
[stops SQL](../../docs/guarantees.md#what-a-coordinators-restart-costs). A timer of minutes would honor only long timeouts, and would kill all
coordinators of a paused host together. So neither was adopted.
