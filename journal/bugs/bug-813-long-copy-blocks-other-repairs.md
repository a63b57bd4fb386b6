# Bug 813: one long copy blocked every other repair

**Symptom.** While one worker copied a large section, a section of 1,000 rows on two other workers kept one copy for 50 s in place of 5.

**Cause.** The leader's round waited for each large load's copies, and then slept for as long again. Nothing else was planned meanwhile.

**Fix.** `CopyScheduler` runs the copies across rounds, with limits for each target and source. Each round replaces its queue, leaves out
the sections that are being copied, and reserves their space. A later round finds a finished copy in its inventory, and confirms and
records it under its own fence, so the [argument for deletions](../destructive-operations-storage.md) is unchanged. The pause is gone: the
maintenance weight already bounds repair's share of a busy disk.

| Rejected without a trial | Why |
|---|---|
| Requests of bounded size, within the round | One section can be the long copy, and smaller files cost scans more seeks. |
| Two large repairs for each target | One keeps its disk busy. On a 48 MB worker, two could take the write memory that a load's seal needs. |

**Measured** on 6 workers with disks of 1 MB/s, 4 loads and no queries, three runs of each version side by side on a loaded machine:

| Time until two copies | 4b242d6e | With the fix | Limit of the disks |
|---|---|---|---|
| A worker returns without its 11.3 MB | 34.8 to 34.9 s | 15.5 to 16.1 s | 11.3 s |
| Substitutes replace it, after the delay of 60 s | 12.8 to 13.7 s | 7.3 to 8.2 s | 4.5 s, if evenly spread |
| The small section above (one run) | 49.8 s | 4.2 s | |

The first row's gain is probably the pause's, and the two changes were not timed apart. In another run of the third row the old version took
only 13.1 s, probably because the slow machine let most of the long copy pass before the second fault.

**Cost.** A move is recorded one round later. Repair can use all of an idle disk. A large repair still waits for another one with the same
target. The effect on concurrent queries was not measured.

**Tests.** `ConcurrentRepairTest`, which times out without the fix, `CopySchedulerTest`, and
`MoveSpaceTest.runningCopyIsNotOrderedAgainAndKeepsItsSpace`.
