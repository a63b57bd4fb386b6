# Bug 1282: cached scans leave one-disk workers idle

**Fixed.** Seen at `cdda60ac`.

**Symptom.** [On 1 TB](../terabyte.md), q01 read nothing from disk. The five one-disk workers used 4 CPU-seconds each, and the 19 others 12 to 17.
That leaves 15% of the cores unused. Under load, their CPUs were 31% and 66% busy.

**Cause.** While the cache was in use, `NodeWeights` limited every scan share to the worker's disk rate, so that no bucket would move
away from its cached blocks.

**Fix.** [Replica shares](../replica-shares.md). `ReplicaSharesTest`, `ReplicaShareScanTest` and `ReplicaShareTest` cover them.
