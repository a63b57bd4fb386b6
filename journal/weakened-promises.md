# Promises that became weaker

Model-labelled reviews found these.

## Between 4b242d6e and ded4da57

| Promise | State | Reason |
|---|---|---|
| Two coordinators serve with any number of workers. | Weaker: 57P03 while one coordinator and half of the workers are down | Those two could have been replaced by a pair that the other workers obey, and would then answer wrongly. See [the third witness](third-witness.md). |
| A commit on two coordinators is acknowledged. | Weaker: 08007 after 12 s without a third witness | A rollback of both disks would lose it unnoticed. A labeled retry is safe. |
| Repair uses any mounted disk. | Weaker: a replaced disk needs `trivet format` | It looks like the mount point of an absent disk, where the next mount [hides acknowledged rows](disk-identity.md). |
| An upgraded worker that lacks a section keeps serving. | Open as [bug 2319](bugs/bug-2319-one-missing-section-refuses-all-disks.md) | The same ambiguity |
| A true retry of a label is skipped. | Weaker: 42710 for a label from before catalog format 5 | It has no checksum, so a skip [could discard other rows](bugs/bug-086-label-with-other-rows.md). |
| A write does not wait for a failed worker. | Restored: [bug 2210](bugs/bug-2210-write-waits-for-frozen-worker.md) | `trivet load` and a restore still wait 10 s, once. |
| A load survives the death of any one worker. | Restored: [bug 2211](bugs/bug-2211-load-fails-with-partner-of-degraded-worker.md) | |
| `DROP`, `TRUNCATE` and `DELETE` free space at once. | Weaker by default: after 24 h | That is [undo](undo.md). Low space ends the retention early, and `trivet.retention = 0` restores the promise. |
| At most 200 queries wait. | Weaker: 400 | Otherwise one user's 200 queries would have all others refused. One user still gets 200. |
| A running query keeps its memory. | Weaker: it can restart with less | It [blocked short queries](bugs/bug-814-long-query-keeps-memory.md) for its whole run. It [gets the memory back](bugs/bug-1200-preempted-query-keeps-small-grant.md), and its rows are the same. |
| A `READ ONLY` user changes no table. | Weaker: it may have temporary tables | No other session sees them. `REVOKE TEMPORARY ON DATABASE trivet FROM PUBLIC` restores the promise. |
| A revocation holds in cursors. | Unchanged for `DROP USER` and `NOLOGIN` | A cursor outlasts only `REVOKE`, which was new, as it does in PostgreSQL. |
| A small join is not slowed by other queries. | Open as bugs [940](bugs/bug-812-large-result-starves-joins.md) and [1284](bugs/bug-1284-joins-spill-beside-underestimated-plans.md) | |
| Invalid `time` text has PostgreSQL's SQLSTATE. | Restored: bug 1481 | |
| Published figures | Fewer | Restored: ten queries at once, and a verified run of `dense-40`, [are measured again](waits-under-load.md#ten-at-once-and-a-new-cluster-of-dense-40). |
| `trivet load` accepts unmarked headers, an undecided `1.234` and an empty `--replace`. | Weaker: each needs an option | Each was a guess that stored wrong rows, or emptied a table, with exit status 0. |

## Between 259d100 and 4b242d6e

Ordinary users get 297 sessions, not 300, so that they [cannot lock out the superusers](bugs/bug-055-superuser-locked-out.md).
Of the following, the second is restored.

### A restart of all coordinators also needs the workers

259d100 served SQL once all three coordinators were present. Now reads and commits also fail while two workers are down that had no
substitutes before the restart.

Those two may be the only nodes that know of a commit which the coordinators' disks have lost. The running nodes then have the same
files as after a plain restart, so a rule that answers in one case answers wrongly in the other, as 259d100 did
([bug 84](bugs/bug-084-rolled-back-catalog-answers.md)). [The third witness](third-witness.md) does not change that: a commit still
succeeds on two coordinators and two workers, as it must while the third coordinator is down. Retiring the two workers ends the refusal.

### A resize on full disks could leave one copy

259d100 promised two copies through a resize and any node's failure, with no limit of space. 4b242d6e listed two exceptions, which are
now fixed: [bug 620](bugs/bug-620-replacement-leaves-single-copies.md) and [bug 441](bugs/bug-441-large-file-keeps-unused-space.md).

A move for balance still stops when a fifth of a worker's capacity is left, and its sections keep their two old copies. That limit
serves the promise: a move that takes all free space fails loads, and leaves none for the repair of a lost copy.

### `PingTrackerTest` lost four tests

`slowReplyRaisesTheTimeout`, `longPauseRaisesTheTimeoutOnlyToItsMaximum`, `outliersDecayWhileNoQueryRuns` and
`timeoutStartsAboveItsMinimum` asserted that one worker's delay, or a start, raises the stall timeout of all queries. That behavior was
[bug 291](bugs/bug-291-earlier-pause-disables-stall-detection.md): it broke the promise of a restart 2 s after a freeze.

| What they protected | Its test now |
|---|---|
| A slow but healthy worker does not restart a query without end | `StallRestartTest.fourRestartsRequireALongStall`, `eachLongStallIsReportedOnce` |
| A pause does not disable detection | `earlierPauseDoesNotRaiseTheTimeout`, which is stricter |
| Load raises the timeout, and that decays without queries | `commonDelayRaisesTheTimeoutUntilItDecays` |
