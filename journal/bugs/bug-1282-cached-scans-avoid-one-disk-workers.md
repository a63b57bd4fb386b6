# Bug 1282: cached scans leave one-disk workers idle

**Open.** Seen at `cdda60ac`.

**Symptom.** [On 1 TB](../terabyte.md), q01 read nothing from disk. The five one-disk workers used 4 CPU-seconds each, and the 19 others 12 to 17.
That leaves 15% of the cores unused. Under load, their CPUs were 31% and 66% busy.

**Cause.** Not examined. The cache was filled by scans whose shares followed the disk rates, and later scans may go to the replica that has the blocks.
