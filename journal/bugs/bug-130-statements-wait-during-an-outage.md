# Bug 130: every statement waited while most workers were down

**Found by** the history tester (a model).

**Symptom.** With two of three workers down, a parameterized query got its error after 6 s in place of 5, and `CREATE
TABLE` took 9 s, for the whole outage.

**Cause.** A coordinator that misses most workers may itself have been cut off, so each snapshot waited 3 s for them to
return. One statement opens several.

**Fix.** A wait in which no worker returns confirms the loss for the calls that follow within three heartbeats. Each
caller has just reached a quorum, so the coordinator is not the one that is cut off. A worker that connects ends the
confirmation.

**Test.** `HeartbeatMonitorTest.aLastingLossOfMostWorkersIsAwaitedOnce`.
