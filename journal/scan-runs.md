# Scans: long runs for each column

**Problem.** A scan read 1 MB slices of a row group, each with a seek for every column and disk. That is
harmless where a seek costs 1,600 bytes. On real disks it costs 1.6 MB, and q10 took 48 s on two workers.

All figures are from 8 cores, a quarter of `real-node-2`'s data, rates and memory, keyed and with the
cache off. They are single runs, or a first and a second one; a disk's busy time repeats to 0.02 s.

## Design

The first design was a **window**: plan enough row groups, sort and merge their ranges, read them, and
hold two windows. It was dropped on paper. Every window pays a seek for each column and disk, however
narrow the column, and two scans with two windows each get a quarter of the budget: about 80% for 14
columns on two disks.

A **run** instead belongs to one column. It starts at the first chunk that the scan lacks and follows the
file, so a narrow column needs few seeks, and its buffers are released 2 MB at a time. Gaps are the
disk queue's job ([disk-queue.md](disk-queue.md)), so they take no memory, and a run can continue from
one bucket's scan into the next.

## Steps

The share of the sequential rate while the disks are busy, on the two-disk and the one-disk worker, and
the elapsed seconds:

| Step | 14 columns of `sales` | 5 columns | q10 |
|---|---|---|---|
| Runs, contiguous columns, 128 buckets divided among 4 single-lane scans | not recorded, 0.73; 25.5 s | 0.66, 0.73; 8.8 s | |
| One scan for all lanes, which gets the whole budget | 0.81, 0.77; 21.4 s | 0.78, 0.72; 7.9 s | 4.5 s |
| 32 buckets | 0.86, 0.90; 19.7 s | 0.89, 0.89; 6.6 s | 1.7 s |
| Each worker scans consecutive buckets | 0.87, 0.93; 18.9 s | 0.92, 0.94; 6.4 s | 1.7 s |
| Run lengths follow the square root of a column's width (**chosen**) | 0.89, 0.92; 18.8 s, 18.3 s | 0.92, 0.94; 6.3 s | |
| That, with runs 1.5 times the budget's share | 0.91, 0.93; 19.4 s, 18.6 s | 0.92, 0.94; 6.3 s | |
| That, with runs of up to 32 seek times in place of 16 | 0.89, 0.94; 18.8 s, 18.2 s | 0.93, 0.96; 6.2 s | 1.7 s |

Wrong guess: that longer runs always help. The lanes cannot start before each column's first run has
begun, and the last run leaves more rows to decode after the disks are done, so the last two rows save
disk time and no elapsed time.

## Reads from a smaller worker

A remote scan requested as much as its own read-ahead budget allowed, and the source allocates each reply
when its request arrives. A 24 GB worker may thus request 397 MB from a 48 MB worker, whose heap has 177 MB.
In `PeerReadWindowsTest`, 15.1 MB of a 16 MB table were requested and still unread.

| Option | Result |
|---|---|
| The source limits its concurrent reads | Replies would still accumulate before a slow link. Not built. |
| A fixed window for every peer | Would shorten the runs between large workers. Not built. |
| The reader keeps to a smaller source's budget (**chosen**) | At most 4 MB. Equal workers pay one more call for each connection. |

The window is FIFO, so it ignores priorities, and it bounds each reader, not their sum.

## What remains

- The workers scan 21 and 11 buckets, so the two-disk worker is idle for at least 4.5% of a scan.
- q10 reads 27 MB on the one-disk worker (0.54 s) and spends 0.83 s on about 104 seeks, one for each
  bucket and column of its date range. Only fewer buckets or another layout would bring it to 1 s.
- Disks are busy for 93 to 98% of the time of q01, q02, q04, q05, q06, q08 and q09. Those need fewer
  bytes, not better scheduling.
