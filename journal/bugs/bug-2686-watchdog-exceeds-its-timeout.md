# Bug 2686: `trivet load` waits about 100 s for a frozen coordinator, not 60 s (open)

**Found by.** An independent tester, which is a model.

**Symptom.** The load fails after about 100 s, with a message that says 60 s.

**Cause.** From reading: `CoordinatorWatchdog` needs two failed probes, and checks its deadline only between probes. Each takes 10 s
of sleep and up to two waits of 20 s.

**Fix.** Not attempted. Shorter probe timeouts would fail loads on a coordinator that is only slow. The deadline must end a running
probe, and still tolerate a loader that was itself suspended.

**Test.** `CoordinatorWatchdogTest.callFailsSoonAfterTheTimeout`, an expected failure.
