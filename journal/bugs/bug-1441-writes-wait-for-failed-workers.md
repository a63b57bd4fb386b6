# Bug 1441: a running write waits for workers that are already declared failed

**Fixed** as [bug 2210](bug-2210-write-waits-for-frozen-worker.md). It cost time only: each statement succeeded.

**Symptom.** On six workers in three racks, freeze some with `SIGSTOP`, and at once start these statements on tables of 50,000 rows.
One trial each at 426916dc, on a busy machine, in seconds:

| Frozen | `SELECT` | `INSERT ... VALUES` | `INSERT ... SELECT` | `UPDATE` |
|---|---|---|---|---|
| One worker | 1.7 | 5.3 | 12.4 | 23.0 |
| The two workers of a rack | 5.4 | 5.4 | 16.1 | 35.5 |
| Those of another rack, and its coordinator | 4.8 | 4.9 | 15.6 | 35.0 |

**Probable cause.** A load's replicas are chosen when it begins. The restarted query avoids the failed workers as sources, but its
writers still send to them, and each gives up only after its own timeout of 10 s. An `UPDATE` seems to pay that two or three times.

**Possible fix.** Send the failed workers with each attempt, so that its writers start with them in `WriteSummary.failedNodes`. This was found
too late before a release to change the write path.
