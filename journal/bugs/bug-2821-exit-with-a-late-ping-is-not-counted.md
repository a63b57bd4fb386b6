# Bug 2821: an exit whose ping times out is not counted

**Found by** a full test run, as one failure of `QueryRestartTest.queryEndsOnceThreeWorkersThatExitedUnderItAreDown`.

**Symptom.** A query ran a fourth time after three workers had exited under it, in place of 58000.

**Cause.** The log shows a wait of 15 s after the third exit, and then another run, so `CrashCounter` had recorded that exit as a lost connection. It does so if the ping
neither succeeds nor fails within 1 s, and never checked again. **Why that ping was late is not known:** 2,300 rounds of dialing a closing transport left no socket open,
and in 1,000 of them that were timed no dial was slow. A pause of the test's JVM would explain it.

**Fix.** Before it allows another run at the limit, `CrashCounter` pings those workers again. A dial that hangs for the whole 15 s would still not count.

**Test.** `QueryRestartTest.exitCountsAlthoughItsFirstPingTimesOut`, which failed with the same symptom.

**Cost.** Up to 1 s more before a restart that follows two crashes.
