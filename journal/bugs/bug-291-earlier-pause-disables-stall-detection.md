# Bug 291: an earlier pause disabled the detection of stalls

**Found by** the core tester (a model).

**Symptom.** After one worker had paused for 4 s during a query, queries waited 6 to 7 s for any frozen worker, even a minute later.

**Cause.** The stall timeout was twice the longest recent delay of a single ping, which was remembered for minutes. It also began at 3 s.

**Fix.** A single worker's delay no longer changes the timeout. That memory had kept healthy but slow workers from restarting a long query
again and again, so each query now protects itself: after three stalls, only one of 4 s restarts it. A tick lasts at least 100 ms, which
matters only with a failure timeout below 2.4 s.

**What failed.** The first fix bounded the remembered delay, which left the timeout at up to 4 s where 2 s are promised.

| Four worker processes on a busy machine; seconds | First fix | Now |
|---|---|---|
| A short query with a frozen worker, just after the start | 3.4 | 2.5, 2.7 |
| The same, 1 s after another worker's pause of 4.6 s | 4.2 to 4.4 in 4 trials | 2.1 to 2.6 in 22 trials, and once 4.6 |
| A long query without a fault | 12.6 | 11.1 |
| The same while a random worker pauses for 3 s of every 4 | 15.3, 15.8 | 23.1, 24.4 |

The log of the trial of 4.6 s was not kept. The load average was about 100 on 32 cores, and delays that several workers share still raise the timeout.

**Cost.** Pauses of 2 to 4 s can restart a query three more times, as in the table's last row.

**Test.** `PingTrackerTest.earlierPauseDoesNotRaiseTheTimeout` replaces the four tests of the remembered delay. `StallRestartTest` fails
without the limit of three.
