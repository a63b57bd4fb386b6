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

Seconds on `terabyte-24`, keyed: each model's time in docs/performance.md, times its `time_factor`, over 1.5. `siltmark-240` is at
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
