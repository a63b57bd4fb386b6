# Moving scan work from a worker that falls behind

## Problem

Shares adapt from one query to the next. The first query after a worker's disks were cut to a quarter took
10.5 s in place of 2.7 s (q01, `small-5`, scale factor 1).

## Options

| Option | Verdict |
|---|---|
| Hand unread buckets to the other replica's lane | Rejected. Exchanges route rows to a bucket's lane, and lane-level hash tables and runtime filters assume it. It would work only for purely per-bucket plans, and needs a handover protocol. |
| Keep the rows on their lane, and fetch the bytes from the other replica's disks | Chosen. It works for every plan, and each row is still scanned once by construction. It spends link, which is three times a worker's disk rate here, and does not help a slow CPU. |

## Gain

| First query after the cut | Before the cut | Without | With |
|---|---|---|---|
| q01 on `small-5` | 2.7 to 2.9 s | 10.53 s | 4.62 s |

Perfect shares would take about 3.3 s. The slow disks stop reading altogether, and a per-bucket plan has only
two buckets in flight. Giving a served slice its own turn beside the server's read-ahead changed one run from 4.63 s
to 4.33 s, and a later one took 4.62 s, so that gain is not established.

## Wrong guesses

- **Replica reads stopped the learning.** The slow disks got no reads, so their rate was never sampled, and every
  later query took 4.5 s. The worker now probes its disks when it is told to switch.
- **Bytes over busy time for the whole attempt** flagged healthy workers, most likely when they were still reading
  small tables, whose time is seeks. Only requests of 16 KB or more count now.
- **A plan may load a slow disk on purpose.** On 240 workers, the one-disk workers switched in droves in a query that had
  given them nearly equal shares, which added 200 MB of traffic. A disk must now be slower than the plan assumed.
