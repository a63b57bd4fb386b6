# Repair and collection by reconciliation

Workers die, return with old or empty disks, fill up and flip bytes, during loads and between them.
Each case could have its own protocol and its own durable progress record.

Instead the leader keeps no state. Each round it compares a snapshot with the workers' inventories
and removes the difference. Storage leaves a corrupt section out of its inventory, so every fault
looks like a missing section, and a new leader needs no handover.

## Which files may be deleted

| Option | Verdict |
|---|---|
| Random load ids, and delete what no coordinator claims | A commit with an unknown outcome can apply after the deletion. It needs a growing set of tombstones. |
| Register each load in the log, with the entry's version as its id | Chosen. Commit and abort are ordered by the log, and "id at most V, and neither running nor in a table at V" is final. It costs a second entry for each load. |

The ids also detect a catalog that has lost entries on every coordinator: a worker then stores a
load whose id exceeds the catalog's version.

Leases are not in the log. The leader asks each coordinator for its oldest open version, and holds
one state as the horizon until all have passed it. Waiting for "no snapshot older than now" would
never succeed under constant traffic.

## What random schedules found

The directed tests passed at their first run, apart from one overload of the log. Seeded schedules
under load (`SeededLoadFaultTest`), on a machine with a load average of 100 to 260, found more:

- A worker that was cut off between a load's rows and its seal kept the staged rows for ever. The
  load had committed on substitutes, so it was live and nothing deleted them.
- A worker stayed `catching_up` for a minute under a stream of small loads, once in 32 schedules.
  It did not recur in 24 repeats, so the cause is inferred: each moved load cost one log entry, and
  compaction waited for repair. A round's moves are now one entry, and compaction runs meanwhile.
- The faults in Ratis that [catalog-raft.md](catalog-raft.md) describes.

## Small loads

Every `INSERT` is a load. Compaction merges 8 to 64 loads if none outweighs the rest, so a row's
load at least doubles with each rewrite. After 1,201 inserts into one table on `small-5`, 554 data
files were left 15 s after the last one, and 23 at the next look, five minutes later.

A single-row `INSERT` takes 26 to 45 ms in a three-worker cluster in one JVM (load average 38), and
200 to 360 ms on a cold `siltmark-240`. Loads should be large.

## Compaction that fell behind

Once disks were shared by weight, maintenance got a tenth of a busy one. On `small-5`, under the
fault check's clients and on an overloaded machine, compaction then fell behind the small loads. Each
table reached 330 to 480 loads, so scans slowed down and left still less of the disk; a query ran into
its 60 s timeout, and an emptied worker took about 2 minutes to catch up.

Maintenance now has weight 4, against 7 for queries and 2 for loads. Repair also no longer pauses after
a load under 4 MB, whose copy time is mostly its wait behind queries. The four combinations ran side
by side on one machine with 8 vCPUs, each emptying a worker's disk ten times:

| Weight | Pause after small loads | Median recovery | Worst |
|---|---|---|---|
| 1 | yes | 16.5 s | 22 s |
| 1 | no | 14 s | 19 s |
| 4 | yes | 17 s | 23 s |
| 4 | no | 14.5 s | 16 s |

Dropping the pause gains about 2.5 s. These runs were short of CPU, loaded less, and did not reproduce
the backlog, so they show no gain of the weight; it rests on the one run above.

## Two files at once

A target read its sections from one source at a time, and not while it wrote a column buffer. It now copies the two halves of a large
request concurrently. Eight idle workers of `siltmark-240`'s size, both versions side by side; one restarts without its 25 MB:

| Version | Seconds until two copies, with the JVM's start |
|---|---|
| One file at a time | 20.1, 18.4, 17.2 |
| Two | 16.0, 16.2, 15.2 |
| Its disks alone | 7.9 |

With one file at a time and 24 workers under traffic, it took 38.7 s, of which the start was 5.3 s. That was not repeated with two.

| Rejected without a trial | Why |
|---|---|
| Three or more files | They take the write memory of a load's seal. |
| More files with smaller column buffers | Every later scan pays their seeks. |
| Substitutes for a worker that returns empty | It doubles the bytes, and reverses the order in which full disks get space. It is the only way past that worker's own disks. |

Substitutes take 6 to 13 s under traffic, 8 to 13 times the roofline. Where that time goes was not measured; a move needs at least two rounds.
