# Promises that became weaker between 259d100 and 4b242d6e

A model-labelled review found these. The second is restored, and the others stay as they are, for the reasons below.

## A restart of all coordinators also needs the workers

259d100 served SQL once all three coordinators were present. Now reads and commits also fail while two workers are down that had no
substitutes before the restart.

Those two may be the only nodes that know of a commit which the coordinators' disks have lost. The running nodes then have the same
files as after a plain restart, so a rule that answers in one case answers wrongly in the other, as 259d100 did
([bug 84](bugs/bug-084-rolled-back-catalog-answers.md)). [The third witness](third-witness.md) does not change that: a commit still
succeeds on two coordinators and two workers, as it must while the third coordinator is down. Retiring the two workers ends the refusal.

## A resize on full disks could leave one copy

259d100 promised two copies through a resize and any node's failure, with no limit of space. 4b242d6e listed two exceptions, which are
now fixed: [bug 620](bugs/bug-620-replacement-leaves-single-copies.md) and [bug 441](bugs/bug-441-large-file-keeps-unused-space.md).

A move for balance still stops when a fifth of a worker's capacity is left, and its sections keep their two old copies. That limit
serves the promise: a move that takes all free space fails loads, and leaves none for the repair of a lost copy.

## `PingTrackerTest` lost four tests

`slowReplyRaisesTheTimeout`, `longPauseRaisesTheTimeoutOnlyToItsMaximum`, `outliersDecayWhileNoQueryRuns` and
`timeoutStartsAboveItsMinimum` asserted that one worker's delay, or a start, raises the stall timeout of all queries. That behavior was
[bug 291](bugs/bug-291-earlier-pause-disables-stall-detection.md): it broke the promise of a restart 2 s after a freeze.

| What they protected | Its test now |
|---|---|
| A slow but healthy worker does not restart a query without end | `StallRestartTest.fourRestartsRequireALongStall`, `eachLongStallIsReportedOnce` |
| A pause does not disable detection | `earlierPauseDoesNotRaiseTheTimeout`, which is stricter |
| Load raises the timeout, and that decays without queries | `commonDelayRaisesTheTimeoutUntilItDecays` |
