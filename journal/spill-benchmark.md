# Testing spills against the whole memory limit

**Problem.** Operator tests force spills with a tiny grant inside a huge pool. They pass even if an
operator ignores its grant, because a forced reservation then always succeeds.

`trivet benchmark spill` and `SpillTest` give the workers a small `memory_bytes` instead. The first
run failed: a join on one hot key ran out of memory. The join asked whether its current size fit
after it had already forced that size, so the answer was always yes and it never cut a piece. It now
asks before forcing.

After the fix, on `low-memory-4` (4 workers of 16 MB), with the median of three runs on a machine
that other work kept busy:

| Each input, over the cluster's memory | Seconds | CPU seconds | Disk MB |
|---|---|---|---|
| 1x | 2.0 | 2.7 | 366 |
| 2x | 4.0 | 5.4 | 951 |
| 5x | 8.2 | 16.9 | 3,071 |
| 10x | 22.6 | 31.8 | 6,632 |
| One key of 5x a worker's memory | 5.5 | 4.5 | 880 |

Ten times the input costs 11 times the time and 18 times the disk bytes.
