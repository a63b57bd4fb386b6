# Bug 2471: one clock far ahead puts all later commits in the future (open)

**Found by** an independent tester (a model), as a lead from reading ded4da57. It was not run on real processes.

**Symptom.** After one commit from a clock far ahead, `FOR SYSTEM_TIME AS OF now()` omits all later commits until that time has come.
A leader with such a clock also expires all retained rows.

**Cause.** A commit takes its coordinator's clock unchecked, and commit times never decrease.

**What failed.** `ClusterClock` (ac49eb7f) polled up to six other nodes. If most were over 5 s from the local clock, commits, reads of the past
and the expiry used their median. It caused [a loss](bug-2662-worker-clocks-expire-undo-data.md) from one host's clock, and
[a wrong answer](bug-2663-now-and-commits-use-different-clocks.md) from an offset of 20 s, so it was reverted.

**Left to try.** One vote for each host, the earlier of the local and the agreed time for the expiry, and one clock for commits, `now()` and
the history. Alternatively, a coordinator that disagrees with the others refuses commits and expires nothing.

**Test.** `CommitClockTest` is an expected failure. It applies entries to a catalog state, and does not cover the expiry.
