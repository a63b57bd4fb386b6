# Bug 811: a CPU-bound query starved a load

**Symptom.** Beside a nested-loop join, a `COPY` of 20 columns took 44 to over 110 times as long. Its share of 22% allows 4.5 times.

**Cause.** The encoder paused after each column, however short the step. A pause ends only when a query parks, which is every 20 ms, and
the excess was not credited.

**Fix.** `CpuScheduler` has one token bucket for all loads of a worker. A load pauses only when it is ahead of its share. The credit is
at most 100 ms of waiting, so a query waits for a burst of at most 29 ms plus one step.

**Rejected without a trial.** Parking queries every 2 ms would cost a query that runs alone ten times as many timer wakeups, and steps of
20 microseconds would still starve.

**Measured** on a loaded machine, one run each: 10.4 times as long at 4b242d6e, and 2.8 times with the fix.

**Tests.** `CpuSchedulerTest` simulates the clock, and checks a share of 22% for steps of 0.02 to 50 ms.
