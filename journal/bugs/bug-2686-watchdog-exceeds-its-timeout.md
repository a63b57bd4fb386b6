# Bug 2686: `trivet load` waited about 100 s for a frozen coordinator, not 60 s

**Found by.** An independent tester, which is a model.

**Symptom.** The load failed after about 100 s, with a message that said 60 s.

**Cause.** `CoordinatorWatchdog` needed two failed probes, and checked its deadline only between probes. Each takes 10 s of sleep and up
to two waits of 20 s.

**Fix.** A second thread counts the seconds since the last successful probe, and aborts the connection at the timeout. It counts
ticks and does not read the clock, so a loader that was itself suspended does not fail.

**Test.** `CoordinatorWatchdogTest.timeoutEndsARunningProbe`, whose probe never ends. It replaces an expected failure that compared
elapsed time.

**Cost.** One more virtual thread for each call.
