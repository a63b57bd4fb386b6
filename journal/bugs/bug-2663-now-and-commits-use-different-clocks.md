# Bug 2663: `now()` and commit times come from different clocks

**Found by** an independent tester (a model), in the fix of [bug 2471](bug-2471-clock-far-ahead.md). No release has the bug.

**Symptom.** A coordinator's clock is 20 s ahead. `AS OF` a `now()` from before a `DELETE` returns the rows from after it.

**Cause.** Commits used `ClusterClock`, but `now()`, `clock_timestamp()` and the history used the local clock.

**Fix.** `ClusterClock` was reverted. A coordinator has one clock for all of them, and with the second fix of bug 2471 refuses commits if that is skewed.

**Test.** The tester's script, which shifts the clock of a real process. The suite has none, because its nodes share one clock.
