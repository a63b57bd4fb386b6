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
The query history uses the same time, for its reads and its expiry.

**A start with wrong clocks.** It looks like a stop of that length, so both are treated as a step. `ClockAnomalies` in the catalog has the last 1,024 gaps of an hour or more
between consecutive commit times. A process subtracts those from before its own start, for one retention period after their end. That also covers a step
followed by a restart, and a second start with another offset (`ClockSkewTest.clocksThatAreAheadTogetherExpireNothing`). Counting only uptime was rejected, because a cluster that
restarts daily would release nothing. The cost is that rows stay up to one period longer after a stop, or after a restart of an idle cluster. Of gaps of over a period,
[only the last two](bug-3621-rare-starts-release-nothing.md) are subtracted. The limits on space still apply.

**Commits dated in the future.** Their true times are not stored, and lowering the stored ones would let two clocks that are behind rewrite true times. So the
read is refused. A commit or a read of the past that finds the last commit time [ahead of every coordinator's clock](bug-3620-small-step-back-hides-commits.md) first commits `MarkFutureCommits`. The marked range grows until an entry
gets its own clock's time again, so the refusal outlasts those dates. An entry's own reading cannot serve as the mark: a delayed entry, or the repair of a coordinator that is behind, has an old one too.
`AS OF` gives 55000 if the table's next change is dated in a marked range. The microsecond before a change is still answered, and the error names it, so no
retained version becomes unreadable (`ClockSkewTest.readOfThePastOmitsNoCommitThatIsDatedInTheFuture`). The cost is that a table that changes in that range cannot be read `AS OF now()` until the range has passed.

**Open.** Clocks that are wrong together date commits by their wrong time. If that date has passed before the first commit or read of the past after the correction, the commit is not marked,
and `AS OF` its true time omits it. While the clocks are wrong, no fix is possible: every message and every reading is the same as in a run with correct clocks at that later time, in which the
same answer is right. The same holds afterwards if the coordinators were stopped during the correction. A process that runs through the correction sees a step back, but not since when the clocks were wrong, so it could only
refuse the whole retained past. These also remain:

- After a step back, commits are dated in the future, so `AS OF` their true time gives 55000 instead of their rows. Clocks that were briefly behind together mark correctly dated commits too.
- A start that is less than an hour ahead, or clocks that gain gradually, shorten the retention by that much.
- The third consecutive start that is over a period further ahead releases the rows from before the first.

`CommitClockTest` has an expected failure for the unmarked commit, for the future date, and for each of the two kinds of start.
