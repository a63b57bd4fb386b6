# Adding and retiring workers, and splitting buckets

## Problem

The workers and the bucket count were fixed when the catalog was created. A cluster must grow and
shrink under queries and loads, with two copies throughout, and survive a failure during the move.

## Moving

| Option | Verdict |
|---|---|
| A migration job with durable progress and a `retiring` flag in the placement | Not built. It would repeat repair, and need its own recovery. |
| Commit only the new placement, and let repair reconcile | Chosen. The placement's format is unchanged, and a new leader needs no handover. |

A retired worker is simply not a member. `retiring` is derived: some load's replica map still names
it. A commit is fenced by the epoch and moves its copies off non-members, so no new load can name it.

Repair as it was could not do this alone:

- It copied a whole load in one request, so the repair of a lost copy could wait hours behind a
  move. Moves now reserve bytes from a rate for each worker, three rounds ahead.
- A file was freed only with its last section, so old workers would have freed nothing. They now
  rewrite a file that is a tenth unused.
- It deleted third copies only when no load needed repair, which is never during a long move. It now
  decides for each load. Comparing the maps at the horizon and now is not enough, because a load can
  move away and back (add, then retire) with a snapshot in between.

## Splitting

| Option | Verdict |
|---|---|
| Rewrite all tables beside the old ones, then switch in one entry | Not built: twice the space, and every load that is open at the switch must fail or be rewritten. |
| Switch at once, and filter an old section by hash in each scan | Not built: each child reads its whole parent and the key columns, and scans gain a second path. |
| Write new loads in the new buckets, and plan by the coarsest load in the snapshot | Chosen. A scan of bucket `b` reads sections `2b` and `2b + 1` of a newer load, with no filter. |

The chosen rule needs no switch at all. A load that began before the split and commits late makes
queries coarse again until it is rewritten, which costs time and never an answer.

## What the fault clients found

Twelve schedules in one JVM passed at once. Real processes with throttled disks did not: the clients
commit about eight tiny loads a second, and compaction fell behind during a move.

| Build, `--profile small-5 --faults 9` with the three resizing kinds | Outcome |
|---|---|
| One scan, and so one seek, for each section of a merge | Seed 7100 had 876 loads in one table and 3,065 in all after five minutes. Its second fault took 191 s, and the run was stopped in the third. |
| One scan for each load, 256 sources, merges while one worker is down, and delays for new loads above 128 tiny ones (measured only together) | Seed 7100's second fault took 34 s. Seed 7101 violated `RECOVERY`: with 512 buckets its queries took up to 56 s, and a retired worker was not empty after 2 minutes. |
| Also weight 4 for maintenance on disks and links, from 1 | Both seeds pass, with recoveries of at most 25 s. |

In the second row, seed 7100 also had 13 `AVAILABILITY` violations within one minute in which the
host ran out of memory, two workers froze and the coordinators lost their leader. That was no fault
of the schedule, and the errors named the table and both workers.

The first version rewrote an unsplit load only when its table had nothing to merge. A table under
constant loads would never have finished its split.

## Wrong guess

I expected the rate limit to decide a move's duration. Two workers that join five receive 17 MB each,
which is 21 s at the limit; the command took 38 s on an idle cluster, with the start of the
processes. Under the fault clients the move took 126 s at maintenance weight 1, bound by its share
of saturated disks.
