# Bug 2317: a rolling restart failed a long load

**Found by.** A rolling restart of 243 nodes, in which 6 of 448 statements failed (K17). It was not repeated at that size.

**Symptom.** The load failed with 40001, and stored nothing.

**Cause.** A restart discarded a worker's staged rows, and a writer never returned to a replica that had failed. Once both workers of a
bucket had restarted, its rows had no copy and no destination.

**Fix.** Each batch stays on at least one worker, and the seal collects them.

- At a shutdown, a worker spills its staged rows, and `StagingManifest` restores them at its next start.
- When all replicas of a bucket have failed, `FallbackRouter` sends the unacknowledged and later batches to one that is back, or to another worker.
- If no replica can seal a bucket, `StagedRowMerger` fetches the union of the batches, by writer and sequence number. The row count proves that it is complete.
- `RestartWaiter` waits up to 2 minutes for a worker that has announced its shutdown, if the seal needs it.

The writers of `INSERT ... SELECT` and of a restore still fail at once after a closed connection, because those statements restart.

**Options.** A worker that drains until its loads end, or that stays `catching_up` until then, would stall a rolling restart for as long
as the longest load. Repeating the load in `trivet load` would not help `COPY`, and would fail again until the rolling restart ends.

**Test.** `InterruptedReplicasTest`. On four real workers, a `COPY` of 9.9 million rows and a `trivet load` of 12 million outlasted seven and five
restarts. A first version failed there, probably because it took the 57P03 of a starting worker for a permanent failure.

**Cost.** Nothing in a load without failures. A shutdown writes up to a fifth of the worker's memory. After crashes of both replicas, a `COPY`
or `trivet load` reports 40001 only at its end, and a load that lacks a stopped worker fails after 2 minutes instead of at once. There are four new messages.

**Still open** for crashes. On 240 workers, two kills 38 to 48 s apart failed two of three loads, although all nodes were ready in between. Nothing copies
a running load's staged rows after the first crash; that was not attempted. `loadOutlastsCrashesInTurn` is the expected failure.
