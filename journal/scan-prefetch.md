# Prefetching a task's later scans

## Problem

On `siltmark-240` with the cache off, the lighter queries took far longer than their busiest disk worked: q01 2.75 s
against 1.87 s, q08 2.24 against 1.55, and q09 2.80 against 1.46. Their profiles showed three causes.

- A scan started to read only when its runtime filters and hash tables were built. In q09, `sales` waited for 1.0 s.
- Only two buckets were open at once, so their read-ahead ended long before the budget did.
- A disk served one query's requests in the order of arrival. In q01, the 18 kB of `products` were joined at 0.90 s,
  and no row of `sales` could be probed before that.

## Options

| Option | Why not |
|---|---|
| More buckets at once | Each holds its hash tables, which the plan has not budgeted. It does not help before a filter is built. |
| A store of prefetched chunks, in which scans look | Every chunk would be planned twice, and two scans would own one buffer. |
| Prefetch every scan at the lowest priority | q10 needs a tenth of `sales`, so most of its prefetched bytes would be useless. |
| **Start the scan itself early, and give it lanes later** | Chosen. Only this one was built. |

## Design

Preparing a plan registers each scan of each range and bucket with the task's `ScanScheduler`, in the order of need.
That position also orders the scan's disk requests. The disk sorts them only between turns, so a run is not cut short.

The scheduler starts the next scan's reads when the worker's queue is nearly empty. On disks that are busy anyway it
does nothing, and so takes no budget from the runs of the current scan. It does not run while the cache has over 95% hits.

`PruningPredictor` holds back a scan if a filter that it still lacks reads a clustered column: one whose pages span
less than half of its domain. The exception is the filter of a co-located join whose build side reads all its pages and
keeps at least one row in 256. If a filter excludes pages after all, the scan is planned again whenever that reads fewer
bytes than it still waits for. A wrong prediction wastes at most two thirds of the read-ahead budget at a time.

## Gain

16 workers with `siltmark-240`'s data, rates and memory each, on 4 cores of a loaded machine, with the cache off.
Median and worst of three alternating runs, in seconds. The read order was not timed by itself.

| Query | Before | After | Busiest disk | MB read, before and after |
|---|---|---|---|---|
| q01 | 1.90, 1.91 | 1.76, 1.78 | 1.50 | 70.8, 70.8 |
| q03 | 1.05, 1.11 | 1.09, 1.17 | 0.65 | 24.4, 24.4 |
| q04 | 1.55, 1.75 | 1.42, 1.60 | 1.10 | 46.2, 46.2 |
| q06 | 1.06, 1.10 | 0.98, 1.04 | 0.54 | 19.6, 19.6 |
| q08 | 1.65, 1.72 | 1.57, 1.58 | 1.23 | 57.9, 58.0 |
| q09 | 1.71, 1.74 | 1.53, 1.83 | 1.01 | 46.3, 46.3 |

q03 gains nothing: each of its scans needs the previous one's filter in order to skip most pages.

## Runs across buckets

Large workers with rotating disks gained almost nothing from prefetching, because their disks were already busy. But a
co-located join opens one scan for each bucket, so each column cost at least one seek for each bucket and disk.

The scans of one plan node now form a `ScanSeries` with one `ReadAhead`. Opening one plans the following ones, and a
run may extend into their chunks. A scan starts only runs that begin in its own chunks. Otherwise a narrow build side
would read all its buckets at once, and leave the probe side no budget for long runs.

The model is `real-node-2` at scale factor 3: 730 MB of memory, disks of 14.4 MB/s with seeks of 38.4 kB, and stripes that
were limited to 128 KB for this measurement. The figures are the busiest disk's seconds in one run each. The throttle
computes them, so the machine's load hardly matters. The later builds also had other changes to joins.

| Query | A scan for each bucket | Runs across buckets | And runs of 40 seek times, not 16 | Bytes over the disks' rate |
|---|---|---|---|---|
| q01 | 2.87 | 2.74 | 2.66 | 2.45 |
| q02 | 3.90 | 3.38 | 3.30 | 2.99 |
| q03 | 1.39 | 1.36 | 1.36 | 0.85 |
| q04 | 2.22 | 2.16 | 2.17 | 1.63 |
| q05 | 2.96 | 2.76 | 2.68 | 2.45 |
| q06 | 1.05 | 0.93 | 0.92 | 0.67 |
| q07 | 4.30 | 3.93 | 3.80 | 3.47 |
| q08 | 2.35 | 2.24 | 2.15 | 2.00 |
| q09 | 2.04 | 1.78 | 1.73 | 1.61 |
| q10 | 0.60 | 0.52 | 0.52 | 0.25 |
| q11 | 7.04 | 6.15 | 6.08 | 5.52 |
| q12 | 2.66 | 2.41 | 2.32 | 2.14 |

q03, q04, q06 and q10 read a range of dates, which is a separate piece of each bucket's column. Only another file layout
can save those seeks.

## Tasks that receive no rows

A task discarded its waiting scans when its root pipeline had ended. If the last exchange went to few workers, the root pipeline
of every other task ended at once, while its senders had just begun. So those tasks prefetched nothing, and read again what they had
already requested. A test of [shared reads](shared-reads.md) showed it by a third read of some workers' chunks. Now the last of a task's
pipelines discards the scans.

40 workers with `siltmark-240`'s data and rates each, on 8 cores of a loaded machine, with the cache off. Mean of two runs in seconds,
not alternated. The other queries changed by between -4 and +5%.

| Query | Before | After |
|---|---|---|
| q04 | 1.09 | 0.99 |
| q06 | 0.81 | 0.75 |
| q10 | 0.45 | 0.40 |
