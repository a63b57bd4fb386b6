# Lanes, virtual threads and fragments

## Problem

One executor must run left-deep, right-deep and segmented plans, with a fixed number of threads, on
workers that have from an eighth of a core to 16 cores, and must restart after a failure.

## Decisions

These were made by reasoning; the alternatives were not built.

**Blocking pipelines on virtual threads**, not resumable operator state machines. An operator is a sink
that may block, so backpressure, spilling and cancellation (interruption) need no code in it. Virtual
threads are not preempted, so a pipeline yields every 2 ms.

**Single-threaded lanes** (since [replaced](shared-lanes.md)), not shared morsel queues. A worker with four cores runs four independent
instances of the plan, and only replicated tables are shared. No operator needs a lock. The price is
that work is assigned before the query starts, so a slow lane is not helped by an idle one, and that
exchange streams grow with lanes and not with nodes.

**Memory boundaries need no barrier.** A left-deep tree is a join whose build side contains joins. Each
build starts when its own inputs are ready and frees its table when its probe ends, so two tables are
alive at a time without a round trip to the coordinator. Only disk and hybrid boundaries, and CTEs that
are read twice, end a fragment. The price is that nothing is re-planned at a memory boundary.

**A global runtime filter broadcasts its keys**, not a Bloom filter. That costs about 24 bits a key in
place of 10, but reuses the broadcast exchange, whose end proves that every lane has contributed: a
partial filter cannot be published. Each worker can also choose an exact bitmap.

**Restarts rerun whole fragments.** Recomputing only a lost worker's share is right only if routing is a
pure function of the row, which partial aggregates and hot keys break. A lane keeps its index when it
moves, and reads its buckets and its mirrored inputs from wherever they are, so a plan stays valid on
any set of workers. [checkpoints.md](checkpoints.md) later made long fragments resumable.

## How close it comes

Ten throttled workers with `siltmark-240`'s rates, scale factor 1, single runs on a busy machine
(q02 and q07 were repeated, after first runs of 6.8 and 5.9 s at a load average of 320):

| Query | q01 | q02 | q03 | q04 | q05 | q07 | q08 | q12 |
|---|---|---|---|---|---|---|---|---|
| Busiest disk's busy seconds | 1.37 | 1.70 | 0.68 | 1.03 | 1.35 | 1.99 | 1.11 | 1.22 |
| Elapsed seconds | 1.79 | 1.90 | 0.82 | 1.25 | 1.61 | 2.35 | 1.35 | 1.48 |

Two buckets run at a time, so one's reads overlap the other's computation. The rest of the gap is the
start, where disks wait for broadcasts and runtime filters, and the final aggregation.
