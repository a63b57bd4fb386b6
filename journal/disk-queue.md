# One queue and one thread for each disk

**Problem.** Only a throttle made requests queue. On a real disk priorities did not apply, and a read
blocked its lane's carrier thread. Calibration timed 3 MB of unsynced writes, which gave 258 to 758 MB/s
on one disk, and nothing measured a seek.

## Turns

Parts of 32 ms in rotation would cost a disk with 8 ms seeks a fifth of its time whenever two queries run.
A turn therefore lasts 16 measured seek times, while requests continue at the head. On 8 cores with a
quarter of `real-node-2`'s data and rates, q08, q09 and q10 kept the disks busy for 14.97 s when run one by
one and 15.06 s together. q10, started last, took 2.06 s against 1.74 s alone.

Each request of a peer's scan has its own account, so that it does not wait behind the local read-ahead.
A turn continues across accounts of one priority, or each of those requests would cost a seek.

## Calibration

It queues a backlog of `O_DIRECT` reads and times their completions. A busy host reports completions
late, and both throttles and cloud volumes allow an initial burst, so a mean is wrong in either
direction. The slope of the lowest line from the first third of the times to the last is not.

A throttled disk skips `O_DIRECT`: 432 simulated disks would ask the host's one disk for 120,000 random
reads a second, and measure that.

## Tracking

One worker, no throttles, scale factor 7.5 evicted from the page cache, on a virtual disk capped from
outside at 41.9 MB/s and 200 operations a second, with 8 MB of kernel read-ahead:

| | MB/s | Seek |
|---|---|---|
| Six calibrations | 40.6 to 42.6 | 2.9 to 4.1 ms |
| A least-squares fit over 0.5 s of transfers, after a scan and after q01 | 41.8, 55.2 | 0, 0 |
| Over 2 s, with the bytes that the kernel fetched, and a seek of 1 to 3 times the calibrated one (**chosen**); also after q05 | 45.5, 44.2, 49.1 | 3.1 to 3.4 ms |

Wrong guess: that each transfer's time belongs to that transfer. The kernel's read-ahead moves the wait
to a later one, and a seek time of 0 would have cut all runs to 64 KB. The rate now reads up to 17% high,
probably because this device's two caps overlap, whereas the model adds seeks and transfers.

Beside a scan of 8.1 s, q10 took 1.9 to 3.2 s in four runs, against 1.6 and 2.2 s alone.

Page cache hits must not count as the device's rate, or the next uncached scan would use tiny requests. The
thread's `read_bytes` counter tells them apart. They still matter to the planner, which would otherwise
plan for slow disks that it never waits for, so it gets their speedup as a separate factor.

## Small workers

On 60 workers of `siltmark-240` on 8 cores, the 12 queries took 3.40 s (geometric mean) at `ce9a6a6`, and 3.74 s
at `cd31286`, which added the queue and the runs. They read the same bytes, with 376 and 410 CPU-seconds. This
single pair is inconclusive: only the first cluster's JVMs had been warmed up by the load. If the cost is real,
the suspects are the disk threads' wakeups, one for each 32 ms part and each column's request.
