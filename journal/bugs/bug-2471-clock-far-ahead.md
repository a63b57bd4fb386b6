# Bug 2471: one clock far ahead put all later commits in the future

**Found by** an independent tester (a model), as a lead from reading ded4da57.

**Symptom.** After one commit from a clock far ahead, `FOR SYSTEM_TIME AS OF now()` omitted all later commits until that time had come.
A leader with such a clock also expired all retained rows. By the same mistake, a clock 30 days ahead dropped the query history, and a clock
far behind dated a `DELETE` too early.

**Cause.** Commits and expiry took their coordinator's clock unchecked, and commit times never decrease.

**What failed.** `ClusterClock` (ac49eb7f) replaced the local time by the median of up to six other nodes. It caused
[a loss](bug-2662-worker-clocks-expire-undo-data.md) from one host's clock, and
[a wrong answer](bug-2663-now-and-commits-use-different-clocks.md) from an offset of 20 s, so it was reverted.

**Fix.** `ClockGuard` samples the other coordinators' clocks once a second. A coordinator that is over 5 s ahead of all of them, or behind all,
refuses transactions and reads of the past. So a transaction never gets another time than `now()` has, which excludes bug 2663. Its
other entries, such as repairs, get the median time if that is earlier, or none before the first sample. The expiry uses the local time or an earlier one,
never a later one, which excludes bug 2662. Workers count only for a coordinator that runs alone.

**Test.** `ClockSkewTest`.

**Cost.** Two messages a second from each coordinator, and [one round trip](bug-3003-resumed-coordinator-uses-its-stopped-clock.md) for a commit. A coordinator with a skewed clock takes no writes. If a
coordinator is declared gone and the other two disagree, both can refuse.

**A step of all clocks.** A running process can tell a step from time that has passed, by its monotonic clock. `ClockSteps` keeps a forward step out of the release of retained rows until
`trivet.retention` has really passed (`ClockSkewTest.stepOfAllClocksReleasesNoDroppedTable`). After a correct step or a suspension, rows stay up to that much longer.

**Open.** Coordinators that *start* with clocks far ahead still release the retained rows. They see the same as after a stop of that length. Counting only a process's own uptime
would keep the rows, but a cluster that restarts daily would then release none by age. The query history still follows the time of day; `ClockSteps` was not tried for it.
Clocks that are ahead together also still date commits in the future.
After their correction, the later commits' true times are not known, because they were not stored. Lowering the stored times was
rejected: two clocks that are behind would then rewrite true times. An error for a read of the past of a table with commits in the future would replace the wrong answer, but only until
that time has come; it was not tried. `CommitClockTest` is the expected failure.
