# Bug 2851: `CarrierStarvationTest` could stop its own failure detector

**Found by** a full test run at a load average of 100 to 190.

**Symptom.** The worker was not declared failed within 60 s.

**Cause.** The test occupied the carriers of a JVM that also ran the coordinator. In JDK 25.0.3, a released monitor wakes one waiter. If that is a virtual thread
without a carrier, the platform threads behind it stay blocked on the free monitor. The failure detector and the event loop share
`HeartbeatMonitor`'s monitor with virtual threads, and a loaded host makes such a wait likelier.

A copy of the test that made one virtual thread wait for that monitor timed out too. The worker omitted its heartbeats as it should,
and the failure detector, the event loop and five other threads were blocked on the monitor.
The failed run has no thread dump, so that it had this cause is inferred. Load alone did not repeat it: three runs with 32 carriers beside 32 busy loops on 8 cores passed.

**Fix.** The test was wrong, since a worker never shares its carriers with a coordinator. The worker now has its own JVM. The timeouts and
both waits are the same, and the test also requires the watchdog's message in the worker's log.

**Test.** `CarrierStarvationTest`.
