# An independent check of the guarantees under faults

The existing fault tests were written with the code that they test, strike at chosen steps, and
mostly run one statement at a time. This check was written from the requirements and
docs/guarantees.md: concurrent clients over JDBC, random faults, a recorded history, and a checker
that reads only the history.

## Design

- **Answers identify their snapshot.** A load's rows follow from its number and join only with each
  other. A query returns a row count and a checksum for each load and join chain, so the checker
  needs no reference database and no search for a linearization.
- **A fault outlasts the requests that it strikes.** With fixed durations, a query that hangs until
  the fault heals would pass. Bug 1 below shows only because the fault stays for the whole timeout.
- **Errors need an excuse.** Only an outage (two nodes, or power loss everywhere) or the client's own
  coordinator excuses one. Most of the bugs below are failures to make progress, which a check for
  "the right rows or an error" accepts.

## Bugs found

No run of an unmodified build returned a wrong row, lost a load or showed an uncommitted one. Of
the first 184 schedules whose results were collected, 30 had a violation.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | With only a worker's data path cut, loads and queries ran into their 60 s timeout (seeds 20, 148, 176). | Delivery probes compared totals of frames. Heartbeats that followed a dropped data frame made the totals match. The unit test sent nothing after the drop. | Data frames are counted apart. |
| 2 | With one disk full, queries with mirrored outputs failed (seeds 217, 220). | The mirror's error was blamed on the healthy sender, so the query avoided one worker after another. | `PeerDiskFailure` names the peer. |
| 3 | A follower with up to 150 ms of delay refused reads with `57P03` (seeds 41, 128, 131). | Each commit triggered a heartbeat, which Ratis sends in place of entries. | No heartbeat while entries are pending ([catalog-raft.md](catalog-raft.md)). |
| 4 | After a one-way cut healed, a coordinator never found a leader again (seeds 76, 100; 14 of 120 schedules of only such cuts were still unfinished after a minute). | The leader purged its log up to the deposed leader's last entry. Ratis's appender then dies on the missing previous entry, and is never replaced. | That follower gets a snapshot, and a leader with a dead appender starts a new term. 0 of 60 afterwards. |
| 5 | On `small-5` under load, a worker that was down for 4 s was still catching up after 2 minutes (seeds 5087, 5094). | Sections and loads were copied one at a time, each read waiting behind queries, and each round also waited for a compaction. | See below. |
| 6 | A deleted file stayed open (seeds 92, 114, 187). | `Disk` dropped a file whose open overlapped an injected failure. | It closes the file. |
| 7 | A query failed on a flipped byte (seed 123). | It avoided the healthy replica's worker after a lost connection. | On corruption it uses avoided workers again. No test of its own. |
| 8 | One socket remained after all nodes had stopped (seed 716). | Probably a client accepted while the event loop shut down; not confirmed. | The listener closes first. Not rerun at scale. |
| 9 | Two statements got `57P03` after a coordinator returned with an old disk (seed 332). | The leader stepped down to compare logs again, and no leader was elected within the 4 s that a request waits in this configuration. It was a deadlock in Ratis. | See [catalog-raft.md](catalog-raft.md). |

For bug 5, fetching 32 small sections ahead was the first guess and was not enough: 7 of 13
schedules still missed the 2 minutes. Copying 16 small loads at once and compacting on another
thread were then added together, so their separate gains are not known. After that none of 40
schedules of 4 faults did. Repair under load is still slow: one recovery from flipped bytes took 52 s.

A wrong guess for bug 3 was Raft's snapshot at every 512th entry, since the first failures came at
versions 541 and 1,020. Later ones at 271 and 419 ruled that out.

## Mistakes in the check itself

- A killed in-process worker kept deleting files while the schedule copied its disk. A crash now
  stops the node's disk I/O first, as the end of a process does.
- The checker required the error of a query that overlapped the loss of two workers to name a
  table, even if the next fault, a power loss, had ended it (seed 6029 on `small-5`). It now judges an
  error by the last fault that the query overlaps.

## Planted bugs

Each is a patch in `tests/src/test/planted-bugs`, run with seed 0 and at most 6 faults.

| Bug | Faults | Reported |
|---|---|---|
| One worker acknowledges without an `fsync` | power loss, and another worker's disk emptied | 3 `DURABILITY`, after the first fault |
| An output keeps an old attempt's rows | data path cut, full disk | 12 `EXACT_ROWS` |
| A scan skips the loads that its worker lacks | old disk | 8,729 `EXACT_ROWS`, 1,734 `DURABILITY` |
| A load is visible once staged | delay | 8,781 `NO_UNCOMMITTED_READ` |

The second bug was **missed** by six kills and partitions. It needs an attempt that fails after it
has stored output, and these short queries store theirs at the very end. A cut data path fails the
fetch of the result, and so always strikes that phase.

## Final runs

The schedules ran three at a time on 8-core machines, and `small-5` two at a time.

| Build | Run | Result |
|---|---|---|
| Before all fixes | `siltmark-240`, 20 faults, on an overloaded 32-core machine | 769 loads, 980 answers; 2 loads timed out under a cut data path, like bug 1. Not repeated. |
| Fixes 1 to 6 | 1,080 schedules of 4 faults | Of the 1,079 whose results were collected, 2 had a violation: bugs 7 and 8. |
| Fixes 1 to 6 | `small-5`, 20 schedules of 12 faults | No violation. |
| Fixes 1 to 6 | 3 coordinators and 4 workers on 7 machines, clients on an eighth, 290 s | 1,811 loads, 2,054 answers, no violation. |
| Fixes 1 to 7 | 1,029 schedules of 4 faults | 118,012 loads, 235,444 answers, 806 unknown outcomes; 1 with a violation: bug 9. |
| Fixes 1 to 7 | `small-5`, 20 schedules of 12 faults | 11,252 loads, 12,319 answers, no violation. |

The separate machines had five partitions (a worker, a coordinator, one of each, and two one-way),
power loss on one worker, and power loss on all seven twice. Their power loss drops unsynced writes
below the file system, so unlike the injected one it also reaches Ratis's log.


## With faults of the coordinators' disks and of single connections

The check gained three such kinds of fault, a torn log at each power loss, a 5 s limit on the error
for a lost bucket, and a count of the objects in each coordinator's heap. The current runs are in
[guarantees.md](../docs/guarantees.md#the-fault-check). New kinds change what a seed deals, so seed
332 was also run with the original 25; it passed.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 10 | 76 closed sessions stayed in the coordinators' heaps. | A finished query's record kept its canceller, and through that its thread. | The record drops it. |
| 11 | Under a delayed leader, five queries got `57P03` (seed 2000). | Admission dropped every reply that took longer than a heartbeat interval. | It waits a third of the failure timeout. |
| 12 | A coordinator never caught up after a flipped byte (seed 3038). | Its log was cut before its snapshot. | A log that does not adjoin the snapshot counts as corrupt. |
| 13 | The same (seed 5101 on `small-5`). | The byte was in a snapshot's `.md5` file. Ratis ignored the snapshot and waited for purged entries. | The same check, at the log's start too. |

Bug 13 passed 1,020 short schedules, probably because their logs are rarely purged. Its fix was
checked by starting the failed cluster's own directories, and by the runs in the table; it has no test
of its own.

`queryWithDefaultSettingsResumesFromADiskBoundary` first used workers of 2 MB, and failed once with
`53200` after the kill: an operator needed 459 kB, and the pool's headroom was 400 kB. The test was
given 6 MB and three times the rows. A model-labelled review judged that weaker, since the failure was
real, so the test has its 2 MB again. `MemoryPool` now waits for another operator's peak to pass, and the
test has not failed since. That cause is inferred, so the failure remains a stated limit.

## A second check with its own client (model-labelled)

A separately written JDBC client and checker ran against 3 coordinators and 5 workers with default
settings, each on its own machine with 2 vCPUs. Nine connections sent labelled loads with retries,
two-table transactions, self-joins, and joins of 24M rows with and without `ORDER BY ... LIMIT`, all
under `statement_timeout`. One data set was kept through four builds.

| Commit | Faults | Kinds |
|---|---|---|
| 401edb9 | 10 | Power loss on a worker, the leader and all nodes; a freeze; one-way and two-way partitions; empty disks |
| 479ba68 | 14 | Each coordinator frozen, partitioned and cut one way; two other partitions; old disks; power loss on all, with two empty disks |
| e404332 | 9 | As in the first row, and power loss on each coordinator |
| 105363f | 1 | Power loss on all, with two empty disks |

The last two builds were a444be2's jars with the changed classes compiled in. The history has 29,504
statements (about half are `SET` or `BEGIN`), 3,558 acknowledged loads, 296 loads with an unknown
outcome (mostly deliberate disconnects), 166 that must stay invisible, and 3,568 answers. No row was
wrong, no load was lost, repeated or seen in part, and only statements whose own coordinator had lost
power outlived their timeout. The checker reported each error planted in a copy of the history.
`benchmark faults --url` ran beside most of it: 4,484 loads, 4,591 answers, no violation.

- **Open:** after 3 of 8 cuts of a coordinator had healed, 11 new statements on it failed within 3 s
  with `58000` or `53000`, naming healthy workers. Its quorum returns before the workers reconnect.
- **A mistake in the check:** two old disks were restored without a sync, so the next power loss
  emptied their files. Both nodes refused to start, and SQL was down for four minutes until those
  files were restored.
- **Not checked:** copy counts and leaks, and a worker that stays away for over 60 s.

## Truncations, corrupt temporary files and foreign directories

Over 1,000 schedules had passed while three reproduced faults lost rows or changed answers: no client
destroyed rows, no fault touched a running query's files, and a worker only ever got its own old disk.

- **Truncation needs no rule for rows.** Queries read the truncated table and its archive as one, so
  the existing rules find a lost or repeated load. The new rule is for `40001`, which a system could
  otherwise return every time: it needs a concurrent commit to that table.
- **Foreign directories are made before the clients start.** A restore during the run would lose
  acknowledged loads by design. The cluster loads the same tables with other rows, and is then erased
  or restored, so the catalog versions repeat.

| Build without | Reported with seed 0 |
|---|---|
| the conflict check at commit | 437 `DURABILITY` in 114 answers |
| the cluster's identity | 2,747 `EXACT_ROWS`, and `FOREIGN_FILES` for 4 deleted files |
| the history's identity | 2,948 `EXACT_ROWS` |
| the checksum of temporary blocks (a planted bug) | 16 `EXACT_ROWS` in 6 faults |

The planted bug was first **missed**. Each file got a random corruption every 2 ms, so it was probably
truncated before any read, and that error needs no checksum. A fault now uses one kind throughout.
Results here are too small for the coordinator's spool, so the check does not cover it.

## Row changes, `ALTER TABLE` and checkpoints, with a third client (model-labelled)

A separately written JDBC client ran against 3 coordinators and 6 workers with default node settings, on
three machines with 8 vCPUs. Each transaction also updates a row that names it, so an answer identifies its
snapshot, whose counts and checksums follow from a model. Some queries forced spills or checkpoints. One
data set was kept through five builds, the last of which was fa95c143.

| | Count |
|---|---|
| Kills and freezes of one node | 52 |
| Power loss on all machines (once, one was killed instead); partitions of one machine | 4; 2 |
| A machine away for 80 s, and back with one empty worker | 1 |
| Acknowledged transactions with `INSERT`, `DELETE`, `UPDATE`, `ALTER TABLE` or `CREATE TABLE AS` | 2,243 |
| Verified statements that wrote or deleted 1.2M to 3M rows | 110 |
| Answers, of which 150 joined 24M rows | 5,038 |
| Timeouts and cancel requests that ended a query, all within 2 s | 251 |

No row was wrong, and no commit was lost, repeated or seen in part. No data file remained after `DROP TABLE`.
The checker reported four errors that were planted in a copy of the history.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 14 | After a power loss, `cluster up` ended with `NumberFormatException`. | The unsynced pid files were empty. | Such a file names no process. |
| 15 | A query that was canceled after 263 ms returned its rows after 17.6 s. | A request between Parse and Execute was dropped, which the log's times suggest and a test reproduces. | It stays pending until the session is idle. |

- **Open:** a worker that restarted while another machine was cut off was admitted only after 26 s. Its
  link calibration had chosen a peer on that machine.
- **Missed:** the failure of range scans over deleted rows that 3be99e68 fixed. Queries had no date filter until then.
- **A mistake in the check:** one self-join's key was not unique, so the first build's answers about the changing tables were discarded.
- **Not checked:** copy counts, old or corrupt disks, labels, and files of format 1.

## After disk identity, the third witness and remote lookups

A tester (a model) who wrote none of them recorded 18,718 requests under 57 faults, the last 6,530 at 34e08ef8 with the new
optimizations forced. The record has no lost row and no wrong answer. The checker flagged one load of 28 s, on a machine
so busy that the other loads took 27 to 28 s. The faults included no power loss, failed sync, full disk or corruption.

At a6bf7850, `siltmark-240` loaded scale factor 30 and answered the 12 queries exactly while one worker was killed and restarted
about every 30 s. Four of the eight kills restarted a running statement.

## After racks, degraded workers, schemas and data format 4

A tester (a model) who wrote none of them recorded 11,202 requests, connects and `SET`s included, at cb07a39d on at most six workers.
The faults were 9 of a rack with a coordinator, 3 slowdowns that a kill followed, 3 resizes, 2 upgrades and 24 flipped bits. The record
has no lost or stale row and no wrong answer. The tester found bugs 1120 and 1121. Four writes failed with 40001 when a degraded
worker's partner died, and 18 statements took over 25 s on an overloaded machine. After one upgrade, a worker was briefly reported
to have files of another catalog; the cause is unknown. The script of bug 6 failed once, probably because its load followed the first checksum pass.

A second one compared about 18,000 answers with PostgreSQL's and DuckDB's, on workers of 48 MB and of 6 GB. The only wrong answer was
bug 1100, a `regclass` literal in a view. A statement with six nested failing keys took 20 s to raise its error.

## After the result cache, materialized views, undo and backup

A tester (a model) who wrote none of them recorded 47,140 statements under 41 faults, up to f4262223, with no lost row, wrong answer or hang.
Once, with the leader partitioned, all coordinators stalled for 10 s; the cause is unknown. The record covers neither `MERGE`, S3, the expiry
of retained rows, full disks, power loss, racks, slow workers nor spills. A second tester compared about 14,600 answers with the cache on and
off, and found bugs 1380 and 1381.

## After table rewrites, exports and recursive queries

A tester (a model) who wrote none of them ran the package with default node settings, on 3 coordinators and 6 workers in three racks.
Other work kept the machine's load average at 60 to 190 on 32 cores. One transaction in five had random planner settings, and one reader had 1 MB so that it spilled.
Three writers repeated their transactions in DuckDB, and each answer had to equal a version that its interval allows. The other
clients shared tables whose rows name their load. The checker reported all 13 errors that were planted in a copy of a record.

| Commit | Seeds | Requests, with connects and `SET`s | Faults of a node | Violations |
|---|---|---|---|---|
| 74541f8b | 1, 2 | 22,615 | 45 | Two statements over 25 s: [bug 1440](bugs/bug-1440-join-order-loses-its-key.md) |
| b1dd4ea5 | 3 | 18,376 | 43 | none |
| 8a977bad (its fix) and ca5957ad | 4 to 6 | 42,542 | 94 | none |
| 426916dc | 7, 8 | 29,689 | 64 | none |

A last schedule at e59e39a3, with seed 1799532951, had 17,495 requests under 43 node faults and no violation. It is not in the totals below.

No row was lost, repeated or stale in 9,004 commits and 14,428 answers, and no revoked grant was honored.

- **Traffic:** labeled loads, `UPDATE`, `DELETE`, `MERGE`, `FOR SYSTEM_TIME`, `WITH RECURSIVE`, 1,056 changes of a type, a distribution or `NOT NULL`, 484 exports, 423 restores (most with `--table`'s
  option), and 180 `UNDROP`s. The query history shows 2,428 cache hits, 1,005 incremental answers, 945 from views, and over 300 statements that spilled.
- **Faults:** 93 scenarios of up to three overlapping kills, freezes, partitions, emptied disks and throttled workers. They include 18 partitions of the
  leader, 9 racks that were killed and emptied (two for 72 s), 9 that were killed, frozen or cut off, and 5 kills of all nodes.
- **`benchmark faults --overlap`** added 88 faults and 2,624 loads without a violation, with full, failed and old disks and power loss. Nine schedules
  ran in one JVM at 74541f8b, and one on `small-5` at 8a977bad.

Other findings:

- [Bug 1441](bugs/bug-1441-writes-wait-for-failed-workers.md), open: a running write waits 10 s or more for workers that are already declared failed.
  No partition of the leader stalled all other coordinators for 10 s. Writes that a lost worker held up resembled that, so this bug may explain the earlier report.
- An emptied worker that returned while two others were down was reported once to have files of another catalog. The evidence fits the false alarm of
  `LOST_START`. It cleared without an operator, and no statement failed with `55000`.
- **Mistakes in the check:** it sent `MERGE ... INSERT` under a label, which is refused (seed 1). It also did not expect `42P01` in a `REPEATABLE READ` snapshot that was
  taken while the table was dropped (seed 2). Both were corrected for the later seeds, and no limit was changed.
- **Not checked:** S3, TLS, resizing, upgrades, the expiry of retained rows, a restore into another cluster, copy counts and leaks beyond the benchmark's own, real
  power loss, several machines, and tables of over about a million rows. Full disks met only the benchmark's clients, and so no export, backup or rewrite.

## 240 workers after the fixes since ded4da57

A tester (a model) who wrote none of the code ran `siltmark-240` at ed7b5aa7, with scale factor 30 and seed 2830, on one overloaded 32-core machine. Seven sessions ran the 12 queries and the 42 of
`workload/held-out` and `workload/adhoc`, with the result cache off, under one worker fault at a time. Each answer was compared with DuckDB's.

| | Keyed | Random |
|---|---|---|
| Kills / freezes / partitions during the load of 432M rows | 3 / 2 / 2 | 5 / 6 / 2, all of one worker |
| The same during the queries | 6 / 6 / 5 | 7 / 9 / 3 |
| Answers, which cover all 54 queries | 187 | 64 |
| Wrong answers, errors | 0, 0 | 0, 0 |
| Statements that restarted; that resumed from kept outputs | 76; 3 | 48; 2 |

Two earlier loads of the random layout failed with 40001, after kills of both workers of a bucket ([bug 2317](bugs/bug-2317-rolling-restart-fails-a-load.md)). One query restarted 12 times without
resuming, and ended only after the faults, at 224 s. None of 33 runs without a fault took 20 times its prediction, which is too few to confirm the fix of bug 1420.

## The result cache, undo and restores in `benchmark faults`

`--result-cache` and `--retention-seconds` add clients with an exact model of their own table. Their checks must hold on a slow host:

| Risk | Rule |
|---|---|
| A write has an unknown outcome | The client starts a new table, with a new backup location. |
| The retention ends before a slow read | An expiry violates `UNDO` only if an upper bound of the rows' age is below the retention. |
| It ends during an `UNDROP`, which gives `40001` | That is an expiry too. The first version of the check reported it as a violation. |
| A coordinator restarts between two runs of a query | Both use one connection. |
| `system.queries` has lost the runs | The outcome is unknown, and is not judged. |
| All reads of the past expire | A final cycle, with a retention of an hour, supplies the counts that the test asserts. |

Two planted bugs were found: a cache that compares only row counts, which `benchmark differential` found too, and a retention that ends at once.
