# Telling the planner what is cached

**Problem.** The planner priced every scan as a disk read. Where the disk seems to be the bottleneck, CPU and network
time count only in part, so cached queries got plans that wasted both.

**Evidence.** The 12 queries were planned for 240 small workers on the synthetic catalog, with the real disk rate and with
1,000 times that, and both plans were priced without disk time. These are predictions, not measurements.

| Layout | First plan over second: queries above 1.02; worst | First prediction over second |
|---|---|---|
| Keyed | 6; 1.11 | 1.2 to 3.4 |
| Keyed, with 0.4 of the CPU time | 6; 1.25 | 1.7 to 6.8 |
| Random | 3; 1.26 | 1.1 to 1.7 |
| Random, with 0.4 of the CPU time | 3; 1.36 | 1.2 to 2.5 |

**Options.** The residency of each column would be exact, but every heartbeat would grow with the schema. So a worker
reports three numbers (`CacheRatios`): its recent hit ratio, the ratio of packed hits, and its cached bytes. The planner takes
the lowest ratios, and discounts no scan by more bytes than the caches hold. The first scan of a cold column after
cached traffic is therefore underestimated, and lowers the ratio for the next query.

Node shares still assume that the disks read everything. Otherwise a warm cache would move buckets to workers with one
disk, which have not cached them. [Replica shares](replica-shares.md) later gave those workers a full share for all cached queries.

**Not measured.** The effect on elapsed time: the machine was too loaded.
