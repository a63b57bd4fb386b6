# Independent checks of loads, splits and retained data

A model that wrote none of the changes ran these on f3c88005, on real processes with two or three workers of 256 MB and one lane. All verdicts are model-labelled.
DuckDB computed the expected answers of loads and scans. Retained rows were compared with their earlier answers. The machine was overloaded, so no time is a measurement.

No acknowledged row was lost, and no answer was wrong. The finds are bugs [4400](bugs/bug-4400-closed-node-writes-files.md),
[4401](bugs/bug-4401-rare-long-strings-fail-a-load.md) and [4402](bugs/bug-4402-updates-of-temporary-tables-unbounded.md), all fixed.

| Area | What was tried |
|---|---|
| Encodings, bounds and domains | 54 random tables of 12 columns and 1 to 300,000 rows: extreme integers, common divisors, outliers, NULL patterns, empty, non-ASCII and 67 KB strings, uuids, NaN and wide decimals. Each came from Parquet, and was copied by `INSERT ... SELECT` into another layout, with a `DELETE`. All rows were compared, and on half of the columns filters at the minimum, the maximum and one value, and a `GROUP BY`. Two more tables met bug 4401, and pass with its fix. |
| Encoding once | 18 loads of 1.7M rows. Seventeen had a fault during staging, the first file or the copies: a worker frozen (5), paused (1) or killed (5), or the coordinator (4) or the loader (2) killed. As soon as the loader had exited, all nodes were killed and ext4 discarded its unsynced writes. The rows were read with one worker absent, never the struck one. Every second load then had a `DELETE`, and was read without another worker. |
| Loads in four parts | 460 MB, with one of these after the first part: a killed worker under `--replace` (then read from one worker), a bucket split with a primary key, `TRUNCATE`, a changed column and a swap of tables. The last two fail the load and store nothing. Also a duplicate key in the last part, a retry and a withdrawal of the label. |
| Scans through splits | 6M rows, 80% in one bucket, after 20 small and 20 parallel loads and their merges, deletions, a dead replica, a bucket split, a rewrite and a new worker. Each step also read two earlier times, and two ran with 16 MB of query memory. |
| The release of retained data | Against an open `UNDROP` in both orders, 40 races with `UNDROP`, an open read of the past, the result cache, a killed leader and worker, and four partial releases of a table with changed types and split buckets. |
| Small file systems | Temporary tables in open transactions on three coordinators left 14% free, and a load succeeded. A rewrite after `DELETE`, loads onto substitutes until 53100, `DELETE` and `TRUNCATE` on the full disks, and the release. The past stayed readable with either of two workers dead. |
| Upgrade | Retained data of e135abfc at 12 times, through a split, a partial release and a restart; then a backup and a restore onto two workers. |

`system.loads` has one row for each part of a load, which the manual now says.

`RoleLimitTest.limitsRunningQueriesAcrossCoordinatorsAndLeavesTheQueueToOthers` timed out once, beside other test classes and a cluster on three cores:
its 200 queries were never all queued. It passed alone. The cause was not found.

## Not tried

- A failover of the leader during a load, network partitions, and power loss on only one worker.
- Each pair of replicas after one load: a restart lets repair hide a missing copy, so only one pair was read before repair could run.
- Large CSV files, several disks or lanes on a worker, and throttled disks.
- That merges wait during a bulk load. Only their result afterwards was checked.
- Spills and spools on small file systems, quotas, the limit on retained loads, and privileges on real processes. `RetainedSpaceTest` has all but quotas in one process.
- Substitute copies after the replacement delay, and the retirement of a worker onto full disks.
- Splits that move between workers: today one scan reads all parts of its buckets.
