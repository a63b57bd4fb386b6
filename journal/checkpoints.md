# Resuming a long segment

## Problem

Siltmark's long queries spend 85 to 100% of their time in one fragment, so a lost worker cost a query
all that it had run. The goal: after a fault at 90% of q02, q07 or q11, an extra wait of the detection
time plus 40% of the query (target 15%), for at most 5% without a fault.

All numbers are from 60 workers on 8 cores at scale factor 7.5, a quarter of `siltmark-240`, in the keyed
layout. Equal runs differ by 10%, and the JVMs get faster for minutes. Most figures are single runs.

## Why it is exact

The site is a node whose output for a union of buckets is the union of its outputs for each.

| Hazard | Rule |
|---|---|
| Rows in flight | Each range has its own exchanges. They end by message counts, and every task must report. |
| A lost copy | A task reports after its mirror has replied. A range that lacks any task's rows is repeated whole. |
| Another layout | A range is a set of buckets. The site feeds an exchange or the coordinator, so any task may read its rows; those of task 0 stay there. |
| Top-N | It is applied to each range, and again to all. |
| Top-N thresholds | Lost ranges may have raised one. It is still a bound of the whole input, if that is repeatable. |
| Right and full joins | The site lies below them. |
| Builds that differ between runs | Every build side on the path, and every source of a runtime filter on it, must be repeatable: no volatile function, limit, window or order-dependent aggregate. |
| Spilled joins | All ranges share one probe, so the files are read once. The task then reports no range. |
| Re-planning | A new plan drops the ranges. A resumed attempt is not revised, since its counters lack rows. |
| Kept hash tables | Only for the same plan, join and buckets, without runtime filters. It is each task's own decision, since all exchanges still run. |

## What a range costs

q02, warm. Without ranges it takes 4.9 to 5.4 s and 34 to 38 CPU-seconds, and sends 0.97 GB.

| Design | Ranges | Seconds | CPU-seconds | Sent, GB |
|---|---|---|---|---|
| Ranges overlap freely | 3 | 6.3, 6.6 | 45, 49 | 1.1 |
| A barrier after each range | 2 | 6.3, 5.8 | 45, 41 | 1.0 |
| | 4 | 7.2, 6.2 | 51, 43 | 1.0 |
| Each stage takes them in order; blocks get their share in one step (chosen) | 2 | 5.8, 4.9 | 42, 35 | 0.97 |
| | 3 | 6.5, 4.9 | 47, 35 | 1.0 |
| | 4 | 6.0, 6.4 | 44, 46 | 1.0 |

The wrong guess was that overlap would make ranges free. Overlapping exchanges divide 12 MB of buffers,
and their small blocks take two hops. What remains is inherent: a stream carries about five blocks in the
whole query, and each range ends with a partial one. So the cost model allows q02 three ranges here.

Not built: recomputing only the rows that passed the lost worker needs the whole probe scan again; and
markers without a flush would commit a block's fill time late at each exchange, a fifth of q02 each.

## What a resumed attempt costs

q02, a fault at 90%. The figure is the extra wait beyond detection, over the query's time.

| Design | Ranges | Extra |
|---|---|---|
| Free overlap; the lost task split into one new task on each partner | 3 | 117%, 83% |
| Ordered stages; survivors keep their tables | 2 | 160%, 145%, 141%, and **wrong answers** |
| The lost buckets merged into the partners' tasks | 3 | 103%, 84%, 94% |
| The probe waits for the builds' exchanges; checkpoints are read last; the grid yields its lease | 3 | 49%, 37%, 38% |

- The wrong answers came before any release, from the benchmark's verification. A `JoinSpec` orders a
  composite key by the first rows that it sees, so a new attempt coded probe keys unlike the kept table.
  The tests had only single keys. A table now carries its own spec, and the test has two keys.
- The slow attempts sent 1.6 to 1.8 times their bytes, in tiny blocks over the grid. A second task on one
  worker halves every window, and a probe that starts at once finds the budget leased by a build's exchange.
  The last row's three changes were not measured apart, nor was the gain of the kept tables alone.

## Result

`trivet benchmark recovery --fault-fraction 0.9 --queries q02,q07,q11 --runs 1 --warmups 2`; all 45 answers were exact.

| A fault at 90% | Own seconds | Killed | Frozen | Cut off |
|---|---|---|---|---|
| Detection, seconds | | 0 | 2.1 to 2.5 | 2.2 to 2.4 |
| q02 | 4.9 to 5.2 | 49% | 37% | 38% |
| q07 | 4.8 to 5.1 | 40% | 40% | 34% |
| q11 | 7.3 to 7.7 | 56% | 2% | 2% |

Two of nine trials exceed 40%. q11's first fragment ends at about 90%, which probably explains its spread.

Without a fault, eight alternating runs of each setting, with three ranges:

| Seconds: median (worst) | Checkpoints | None | Cost |
|---|---|---|---|
| q02 | 4.83 (5.06) | 4.35 (4.50) | 11% |
| q07 | 4.43 (5.11) | 4.43 (5.42) | 0% |
| q11, two runs each | 8.59 (9.44) | 8.66 (8.90) | -1% |

So q02 misses the limit of 5%, and the model, which predicted at most 3%, underprices its ranges. The cause
is not known. Two ranges would cost less, but repeat half of the probe.

The target of 15% is far: the partners rebuild their whole tables, which takes a fifth of the query, and
the last range is a third of the probe. Nothing was measured on 240 workers, on large nodes, in the random
layout or under traffic.

## The fault check

Its queries take milliseconds, so a kill seldom follows a commit. `KILL_DELAYED_WORKER` first delays the
victim by 150 ms. Eleven schedules on new seeds had 66 faults, 5,699 answers and no violation; with two
unfinished ones, they had 69 resumptions, from ranges or mirrored outputs. With a planted bug that scans a committed range again, one schedule had 31 wrong answers.
