# Sharing disk reads between the scans of one query

## Problem

q04 scans `sales` twice, and both scans need three of its columns. With the cache off it was 11% slower than in the release.
A table that does not fit the cache has the same cost with the cache on.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| One scan with two consumers | A probe side needs its rows only after the build side has ended, so decoded rows would have to be stored. |
| A private buffer cache for the query | [Prefetching](scan-prefetch.md) plans the second scan before the first one's bytes arrive, so it would miss. |
| Reference counts on the first scan's buffers | They would hold its read-ahead budget until the second scan runs. |
| **A copy of each common slice, made when its disk read ends** | Chosen. A scan waits only for a disk, never for another scan, so there is no new cycle of waits. |

If the first read is canceled, fails or is corrupt, the second scan reads the slice itself. Copies use only free memory, and at most
the read-ahead budget for each table. So scans that alternate by bucket share everything, and two scans of a large table that run one
after the other share only its start. The cost model still prices both reads.

## Gain

q04 on 24 workers with `siltmark-240`'s data and rates for each, cache off: 71.3 MB read without sharing, and 49.8 MB with it.

On `siltmark-240`, keyed, in the runs of [lookup-thresholds.md](lookup-thresholds.md), it read 549 MB in place of 790. It took 2.66, 2.56 and 2.51 s
against 2.79, 2.92 and 2.69 s. Those JVMs were still compiling, so CPU was the limit. It was not timed against the release again.

## A test that depended on timing

The first test expected under 0.6 of the bytes of separate reads, and got 0.53 to 0.83. Both sides varied. The baseline did because a
probe side skips pages by its runtime filter only if it has not been prefetched. The shared side did because a
[bug in prefetching](scan-prefetch.md#tasks-that-receive-no-rows) discarded a scan after it had used up its copies.
The test now turns runtime filters off, counts requested bytes, and compares with one scan of the same columns.
