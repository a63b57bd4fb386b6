# Bug 460: a crash was not counted if the ping after it timed out

**Found by** the fixer of bug 93 (a model), when `FailureAttributionTest.onlyCrashesOfTwoWorkersEndAQuery` timed out once on a saturated machine.

**Symptom.** A statement ran again after two crashes of its workers, so it could have caused more.

**Cause.** The coordinator recognized an exit only if a new connection was refused, or reached another process, within a sixth of the failure
timeout: 250 ms in that test. The failed run's log shows the dial reaching the closing node after 156 ms. That its ping timed out is an inference:
48 repetitions passed, in which the pings took up to 216 ms.

**Fix.** `CrashCounter` also remembers a worker that is only disconnected. That counts once its next process reports a crash, so a partition still
does not count.

**Cost.** After one confirmed crash, a lost connection can delay the statement's restart by up to 15 s.

**Test.** `QueryRestartTest.crashCountsAlthoughThePingAfterItTimesOut`. Without the fix, its statement sees four crashes.
