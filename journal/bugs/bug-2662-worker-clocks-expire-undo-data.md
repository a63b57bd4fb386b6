# Bug 2662: the clocks of four workers expire all undo data

**Found by** an independent tester (a model), in the fix of [bug 2471](bug-2471-clock-far-ahead.md). No release has the bug.

**Symptom.** Four of six workers restart with a clock two days ahead. Three correct coordinators adopt it, and `UNDROP` gives 42P01.

**Cause.** `ClusterClock` always polled the coordinators and the same four workers, whatever their hosts. Those had four of seven votes.

**Fix.** `ClusterClock` was reverted. In the second fix of bug 2471, no other node's clock can advance the expiry.

**Test.** The tester's script, which shifts the clocks of real processes. The suite has none, because its nodes share one clock.
