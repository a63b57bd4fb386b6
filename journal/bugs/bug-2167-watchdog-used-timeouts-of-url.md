# Bug 2167: the loader's watchdog used the URL's timeouts

**Found by.** Independent testers, which are models.

**Symptom.** With `socketTimeout=1860` or `connect_timeout=0`, a load waited 31 minutes, or forever, for a frozen coordinator.

**Cause.** A probe connected with the load's own properties.

**Fix.** Each wait of a probe is limited to a third of the watchdog's timeout.

**Test.** `CoordinatorWatchdogTest.probeHasItsOwnTimeout`.

**Cost.** None.
