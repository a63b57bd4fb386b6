# Bug 2471: one clock far ahead puts all later commits in the future

**Found by** an independent tester (a model), as a lead from reading ded4da57. It was confirmed by reading, and not run on real processes.

**Symptom.** After one commit from a clock far ahead, `FOR SYSTEM_TIME AS OF now()` omits all later commits until that time has come.
A leader with such a clock also expires all retained rows.

**Cause.** A commit took its coordinator's clock unchecked, and commit times never decrease.

**Fix.** `ClusterClock` reads the clocks of up to six other nodes at its start and every 2 s. If most clocks are over 5 s from the local one, commits,
reads of the past and the expiry use their median. The samples are relative to the monotonic clock, so a step is corrected at once.

**Limit.** A majority needs two other running nodes, so a single coordinator has none until its workers connect. Nothing contradicts a clock that most nodes share.
A commit time that is already in the future stays: the true times of the commits after it were never stored.

**Test.** `ClusterClockTest`, of the new class alone. No test gives a whole coordinator another clock.

**Cost.** Up to six small requests every 2 s from each coordinator, and up to 1 s at its start beside a frozen one.
