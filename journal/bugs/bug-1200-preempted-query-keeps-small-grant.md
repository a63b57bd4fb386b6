# Bug 1200: a preempted query kept a tenth of its memory

**Symptom.** On `dense-40` with a quarter of its rates, q11 takes 12 s. Beside a second client it once took 286 s, and
another query waited 106 s for its reservation.

**Cause.** Cold JVMs had raised q11's prediction to 40 s, so queries of 6 s could preempt it. Two preemptions during its
builds each halved the memory that it held at that moment, to 3.2 MB of the planned 33. It kept that grant and spilled,
long after the short queries had ended. The threshold of 10 s hides this in the scaled profiles. At full size every large
query is above it.

**Fix.** `GrantRestoration` restarts the attempt with the full grant once the running queries' planned memory fits. The first
restoration is immediate. Later ones wait for 0.25, 0.75, 1.75 and so on times the prediction, so that the query ends.

**Rejected, without a trial.** Pausing the preempted query: a stream of short queries would starve it.

**After a load.** A load's preemption was final, because no coordinator knew when the load no longer needed the memory. The worker that preempts
now reports `LoadDemand` in its progress, until no load has written a large file for 10 s. The restoration waits for that. The gain in time was not measured.

Restoring at once was rejected without a trial: back-to-back loads would each wait for 10 s, and restart the query twice. Waiting for the end of all loads would
never restore it under continuous small ones.

**Limits.** A restoration also restarts an attempt that was about to end. In a later run, q12 was preempted and restored twice, and took 26 s against a prediction of 19 s.

**Tests.** `MemoryPreemptionTest.preemptedQueryGetsItsMemoryBack` and `loadCompletesBesideAQueryThatFillsTheWorkers`, and `LoadDemandTest`.
