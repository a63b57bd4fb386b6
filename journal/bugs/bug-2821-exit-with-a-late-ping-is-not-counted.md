# Bug 2821: an exit whose ping times out is not counted

**Found by** a full test run, as one failure of `QueryRestartTest.queryEndsOnceThreeWorkersThatExitedUnderItAreDown`.

**Symptom.** A query ran a fourth time after three workers had exited under it, in place of 58000.

**Cause.** The log shows a wait of 15 s after the third exit, and then another run, so `CrashCounter` had recorded that exit as a lost connection. It does so if the ping
neither succeeds nor fails within 1 s, and never checked again.

**Why the ping was late.** A loop that pinged a closing transport had 6 hung dials in 14,504 rounds, and `/proc/net/tcp` showed two causes. In three, the dialer's socket was established
while the other end was in `SYN_RECV`: a listener that closes then sends no reset. In the others, the dial had got the free port as its own, and was connected to itself.
The acceptor speaks first, so in both cases the dialer waited 30 s for a challenge, and all later calls joined that dial. The first cause also fits a killed process, and ports outside the ephemeral range.
The failed run kept no socket states, so it is not proven to be this case.

**Fix.** A dialed socket sends keepalive probes after 1 s until its handshake is over, and the first one draws the reset. A connection to itself is closed. `Network.close` closes the
acceptor before the sessions, whose end makes peers dial again. The same loop then had no slow dial in 10,822 rounds. `CrashCounter` pings undecided workers again before each run that follows two failed ones.

**Test.** `HalfOpenDialTest` holds a dial in `SYN_RECV` with `TCP_DEFER_ACCEPT`, and waits 30 s without the fix. `QueryRestartTest.exitCountsAlthoughItsFirstPingTimesOut` covers the repeated ping.
The connection to itself has no test.

**Cost.** Up to 1 s more before a restart that follows two failed runs.
