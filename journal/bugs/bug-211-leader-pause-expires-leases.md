# Bug 211: the leader's own pause expired a follower's leases

**Found by** a tester (a model), as a lead from reading the code. It was not reproduced on processes.

**Symptom.** Two failed polls of a follower, 60 s apart, ended its snapshots and open loads, even if the leader had
spent the time between them paused or in one long copy.

**Cause.** `Collector.fetchActivity` measured the time since the first failed poll.

**Fix.** `SilenceTimer` counts at most one maintenance interval and two poll timeouts (5 s) between two failed polls,
and starts again after a gap that exceeds the lease timeout by more than that.

**Cost.** While rounds are long, the files and loads of a dead coordinator are collected later.

**Test.** `SilenceTimerTest`.
