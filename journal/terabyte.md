# 1 TB on 24 machines

## The question

Every full-size figure is a projection from `siltmark-240`, whose workers are many but tiny, or from `real-node-2`, whose
workers are large but two. **Do these models predict a cluster whose workers are both many and large?** One machine cannot
answer: it has 32 cores, 125 GB of memory and no room for 250 GB of replicas.

## The smallest cluster that answers it

Scale factor 1,000 has 14.4 billion rows. At about 9 bytes a row and two replicas, that is 250 GB. A machine has 8 cores, 32 GB
and a 32 GB disk, and a merge needs twice its sources' size free, so it can store about 11 GB. That gives 24 workers.

`terabyte-24` gives each half of a full-size node's cores and rates, and a third of its data, memory and seek bytes. Five have
one disk. So a measured second stands for 1.5 at full size, for work that is spread over all workers. Work on one node, such as a
result or a replicated table, grows 30 times instead.

## The prediction, written before the run

Seconds on `terabyte-24`, keyed: each model's time in docs/performance/queries.md, times its `time_factor`, over 1.5. `siltmark-240` is at
`2cd86d88`. `real-node-2` is at the older `dd3f90b2`, and has no run with the cache on.

| Query | Cache off: `siltmark-240` | Cache off: `real-node-2` | Cache on: `siltmark-240` |
|---|---|---|---|
| q01 | 11.4 | 12.9 | 3.6 |
| q02 | 24.8 | 18.5 | 21.5 |
| q03 | 8.2 | 6.5 | 4.5 |
| q04 | 10.3 | 9.3 | 5.6 |
| q05 | 14.0 | 13.9 | 8.4 |
| q06 | 5.3 | 4.5 | 3.7 |
| q07 | 24.6 | 21.9 | 16.4 |
| q08 | 10.3 | 10.5 | 3.3 |
| q09 | 10.9 | 10.4 | 6.0 |
| q10 | 2.7 | 2.1 | 1.7 |
| q11 | 31.6 | 31.1 | 23.9 |
| q12 | 15.5 | 12.4 | 15.6 |
| **Geometric mean** | 11.7 | 10.5 | 6.9 |

- With the cache on, `real-node-2`'s 1,036 CPU-seconds give 43 s for all 12 queries, and `siltmark-240` gives 114 s.
- At 40 queries an hour with the cache on, the cluster is busy a sixth of the time at most. So the 95th percentile should be
  near the time of q02 and q11: 24 s by `siltmark-240`.
- The loss of a machine should fail no query. It should add the detection time, about 3 s, and half of the running query's time.

My own guess is that the disks limit the run with the cache off, within 20% of both models. With the cache on, I expect a geometric mean
of 4.5 s. The exceptions should be q02, q07, q11 and q12, which send 2 GB or more for each worker through a tunneled network,
and q03, whose 2.4M result rows pass through one coordinator.

## The run

One cluster at `cdda60ac`: 24 worker machines and two for the coordinators and clients, for 79 minutes and 270 core-hours.
[docs/performance/scaling.md](../docs/performance/scaling.md#1-tb-on-24-machines) has the times. The cache-off figures have two timed runs in place of three, to shorten the run.
The random layout was not run.

| Prediction | Result |
|---|---|
| Cache off within 20% of both models | Right for nine queries. q02 is 39% above `real-node-2`, which has almost no network. q03 and q12 exceed both. |
| `real-node-2`'s CPU time: 8,290 s for the 12 queries | 8,870 s with the cache off. With it on, the queries' own CPU time is 7,010 s. |
| Cache on: geometric mean 4.5 s | 4.8 s |
| 95th percentile 24 s | 24.5 s, in 60 arrivals with `--traffic-seed 61` |
| A lost machine costs 3 s and half a query | Too low. q11 resumed after 3 s, and took 21.6 s against 10.9 s in the run before. |

Queries took up to 47 s during the repair. The same three arrivals had taken 10, 2 and 28 s, and now took 37, 14 and 47 s.

### Loading

All 26 machines took six weeks each. A week's 92M rows took 19 s to generate, 26 s to load, and 83 s for the 36 partial results, in the mean.
The last uninterrupted shard ended after 15 minutes. Compaction had then left 6 to 14 loads for each large table, out of 156.

**The kernel killed two loaders for lack of memory.** One worker beside them was declared failed meanwhile, and returned. Both loaders
continued when they were run again. The rehearsal had measured 6 GB, but only on the 12 base queries.

| DuckDB's setting, on one week | Peak memory |
|---|---|
| None | 16.2 GB, in a variant of q11 |
| `memory_limit` of 10 GB | 10.4 GB |
| `memory_limit` of 6 or 8 GB | An internal error of DuckDB |
| The written join order (chosen) | 5.3 GB, in q04 |

**Verifying q03 took 38 s a run,** because both answers were sorted on one thread each time. The reference is now sorted once, and both in parallel.

### Where the time goes

One run of `EXPLAIN ANALYZE` each. "Disk" is the mean busy time of the two-disk workers; the one-disk workers have 10 to 22% less.

| Query | Cache off: GB read | Disk seconds | Cache on: seconds | GB sent | CPU-seconds | The busiest worker's, over 8 cores |
|---|---|---|---|---|---|---|
| q01 | 42.8 | 11.3 | 2.8 | 0.0 | 280 | 2.1 |
| q02 | 58.4 | 16.5 | 19.9 | 54.4 | 1,842 | 13.1 |
| q03 | 16.0 | 6.6 | 1.1 | 0.1 | 41 | 0.3 |
| q04 | 28.5 | 9.2 | 2.6 | 0.0 | 256 | 1.9 |
| q05 | 46.9 | 12.5 | 11.5 | 36.4 | 792 | 5.7 |
| q06 | 10.5 | 4.2 | 1.8 | 4.8 | 112 | 0.9 |
| q07 | 63.6 | 17.8 | 18.5 | 68.8 | 1,414 | 9.9 |
| q08 | 36.0 | 9.6 | 1.5 | 1.2 | 123 | 0.9 |
| q09 | 36.1 | 10.2 | 3.0 | 3.9 | 267 | 1.9 |
| q10 | 3.2 | 1.8 | 0.3 | 0.0 | 10 | 0.1 |
| q11 | 94.0 | 26.1 | 11.7 | 29.9 | 1,022 | 6.8 |
| q12 | 37.6 | 10.3 | 55.7 | 68.0 | 1,197 | 11.7 |

- **The network.** All-to-all TCP for 5 s, without Trivet, gave a median of 431 MB/s into each machine, and used two of its cores.
- **One worker's profile,** with the cache on, is flat. The collector takes 11%, and no kernel over 4.2%. The longest pause was 0.9 s.
- **q02 changed its plan.** Just after the load, it repartitioned its rows twice, sent 153 GB and took 35 s.
  Later the same joins were priced at half the CPU time, and it used two remote lookups, with 54 GB.

| Finding | State |
|---|---|
| [Compression was priced as twice the CPU time](exchange-compression.md#a-wrong-guess-compression-doubles-the-cpu-time) | Fixed after the run; not measured on these machines |
| [Bug 1281](bugs/bug-1281-drained-buffers-stall-an-exchange.md): workers stall an exchange in turn | Fixed after the run; not measured on these machines |
| [Bug 1282](bugs/bug-1282-cached-scans-avoid-one-disk-workers.md): cached scans leave one-disk workers idle | Fixed after the run; not measured on these machines |
| [Bug 1283](bugs/bug-1283-link-calibration-is-low.md): the calibrated link rate is a third of the real one | Fixed after the run; not measured on these machines |

My first guess for q12 was the collector, because the processes used 2.5 times the query's CPU time. The pauses were under 4 s a minute.
The extra CPU time was compression, and the extra wait was bug 1281.
