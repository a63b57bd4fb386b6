# Bug 2265: the page named an idle resource as the bottleneck

**Found by.** Independent testers, which are models.

**Symptom.** Beside another user's CPU-bound join, a query showed `Bottleneck: network`, which had been busy for 0.15 s of 10.

**Cause.** The page took the largest busy time, however small.

**Fix.** Below a quarter of the running time it names no resource. It reports a wait for CPU if a worker spent at least half of that time on
other work, and otherwise says that the cause is unknown.

**Test.** `WebPageTest.resourceThatWasMostlyIdleIsNoBottleneck`, in Chromium.

**Cost.** None.
