# The buffer cache, and shared scans

In the keyed layout the disks are 60 to 85% busy whenever a query runs, so every byte that a query
need not read shortens waits. Three things could save such bytes: a better replacement policy, more
memory for the cache, and sharing one read between concurrent scans.

## Replacement: first come, or most frequently used

Plain LRU is useless here: a scan of a table larger than the cache evicts each chunk just before its
next use. The first cache therefore replaced only chunks that had been idle for two minutes, which
under steady traffic keeps whatever was read first. The second counts the uses of every chunk, cached
or not, and keeps the most used.

Five workers with `dense-40`'s rates and 24 MB of memory, scale factor 3, 24 arrivals after one warmup
pass, alternating on one cluster. The machine was busy with other work, so the figure to read is the
disks' busy seconds per answer, which does not depend on that.

| Traffic seed | Two-disk workers: first come | most used | One-disk worker: first come | most used |
|---|---|---|---|---|
| 1 | 1.01 | 0.94 | 0.75 | 0.69 |
| 2 | 0.98 | 0.94 | 0.81 | 0.77 |
| 3 | 0.86 | 0.84 | 0.64 | 0.69 |

Counting saves about 4% of the disk time, and lost on one of six pairs. It stays because it also
follows a change of traffic without a time constant. The gain is small because the cache holds a small
part of the data, and the first chunks that any query reads are mostly of popular columns anyway.

## Cache against hash-table memory

By default a query takes memory from the cache at once. The rival limits each query to a quarter of the
pool with `trivet.query_memory_bytes = 12MB`, so that the cache survives large joins. `dense-40` at scale
factor 50 on four 8-vCPU machines, 24 arrivals at 12 an hour, alternating, in measured seconds:

| Traffic seed | Memory | Median | 95th percentile | Two-disk workers' disk seconds per answer |
|---|---|---|---|---|
| 2 | Queries first | 3.61 | 23.0 | 1.88 |
| 2 | At most 12 MB | 3.69 | 60.2 | 5.07 |
| 3 | Queries first | 2.17 | 10.4 | 1.57 |
| 3 | At most 12 MB | 2.27 | 15.6 | 2.49 |

(One q11 of the third line failed: see [query-scheduling.md](query-scheduling.md#headroom-under-concurrency).
There was no time for a third pair.) Hash tables win. A cached byte saves one read in some later
queries, while a byte that a join lacks is written and read back with many times its size in probe rows.

On `siltmark-240` the scanned columns fit beside the queries: with the cache on, the disks are busy for
0.09 s per answer, against 1.33 s.

## Shared scans: no gain

Commit `12ad8c8` lets a scan take any chunk that is in another scan's read-ahead, unless that read is
still queued at a lower priority. It also starts a query's bucket loop at the bucket that another
query is reading, since otherwise the two would never be at the same position.

Each line is one 8-vCPU machine with `siltmark-240`'s data and rates per worker, the cache off and 60
arrivals. The rival is the run before or after it on the same cluster. Measured seconds:

| Workers, rate an hour | Not shared: median, 95th percentile, disks busy | Shared |
|---|---|---|
| 40, 120 | 2.13, 12.20, 81% | 1.93, 11.87, 80% |
| 40, 120 | 2.16, 7.77, 75% | 2.19, 7.40, 75% |
| 40, 120 | 2.06, 6.90, 80% | 2.06, 6.90, 80% |
| 60, 90 | 1.97, 7.16, 70% | 2.04, 6.92, 69% |
| 60, 90 | 1.91, 6.97, 77% | 2.57, 15.07, 63% |
| 60, 90 | 2.56, 21.15, 61% | 2.47, 22.86, 59% |

(In the first, third and fourth lines the unshared run was without CPU priorities, and in the last two with
up to six queries admitted; neither changed these figures much. The fifth line's shared run used 85%
of the CPU against 58%, for a reason that was not found.)

The disks were as busy, for as long, with sharing as without. The likely reason is the scheduler:
it serves one query first, so two queries that start at the same bucket drift apart by more than the
read-ahead within a fraction of a second. Keeping the bytes for the slower one is what the buffer
cache does. The code was not adopted.

## The cache in the pool's headroom

On `dense-40` the popular columns take about 35 MB a worker, and the cache had at most 38 MB. One worker's chunk accesses and
reservations were recorded for 48 queries, half from `workload/reports`, and replayed in 500 random draws. A query scans 21.7 MB.

| Policy | Missed MB a query |
|---|---|
| Most used, in 80% of the pool | 7.76 |
| **In 95%** | 5.64 |
| In 100% | 5.01 |
| 95%, counts halved a quarter as often | 5.60 |
| 95%, a replacement margin of 4 | 5.64 |
| 95%, reading only a chunk's missing pages | 5.52 |
| 95%, protecting what the running query will scan | 5.21 |
| 95%, evicting the chunk whose next use is last (needs the future) | 4.92 |
| 95%, queries with half their memory | 3.56 |

Wrong guess: that the replacement policy had much to gain. Memory matters more, so only the limit changed.

The cost is less room for the collector. One unthrottled worker of 6 GB ran seven queries at scale factor 30 on a busy machine:

| Limit | CPU-seconds a query, in three passes | Disk MB a query | Full collections | Longest pause |
|---|---|---|---|---|
| 80% | 8.6, 7.3, 7.6 | 52, 94, 110 | 4 | 0.15 s |
| 95% | 9.7 (the first pass of all), 8.0, 7.7 | 75, 44, 0 | 9 | 0.20 s |

Letting the optional part of a radix buffer evict cached blocks gained nothing there: 8.1 and 7.7 CPU-seconds.

## Pricing evictions

The last row suggested plans with less memory. d23 took 31 MB in place of 3 MB to save 5% of its predicted time. A plan now
also costs a fraction of the time to read its memory's worth of blocks again, beyond the memory that the cache has no use for.
Fractions of 0.3 and 0.7 gave nearly the same plans. The run with 0.3 sent 40% more bytes on a cluster that was bound by CPU,
because remote lookups need memory for their pending rows. So the fraction is 0.1. Its own gain in waits was not measured.

Scan shares now stay fixed while the cache is in use. One CPU-bound query had got equal shares, which moves buckets to replicas that
have not cached them.
