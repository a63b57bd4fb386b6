# Bug 2317: restarts or crashes in turn failed a long load

**Found by.** A rolling restart of 243 nodes, in which 6 of 448 statements failed (K17). Later, an independent tester (a model) saw two kills,
38 to 48 s apart, fail two of three loads on 240 workers, although all nodes were ready in between.

**Symptom.** The load failed with 40001, and stored nothing.

**Cause.** A restart discarded a worker's staged rows, nothing copied them again, and a writer sent its later rows to the remaining replica only.
Once both workers of a bucket had restarted, its rows had no copy and no destination.

**Fix.** Each batch stays on two workers, and the seal collects them.

- At a shutdown, a worker spills its staged rows, and `StagingManifest` restores them at its next start.
- When a writer loses a replica, `FallbackRouter` sends the unacknowledged and later batches to another worker. It returns to the replica once that answers a probe.
- `StagedRowReplicator` has the workers copy each earlier batch that has one holder: when the failed worker returns, or after 6 s unless it announced its shutdown.
- A returned worker is `catching_up` until that has succeeded, or until a running seal has ended. So "all nodes are ready" implies two copies.
- If no replica can seal a bucket, `StagedRowMerger` fetches the union of the batches, by writer and sequence number. The row count proves that it is complete.
- After a failure, the staged copies stay until each section is on two disks. They replace a section whose only holder fails before it is copied.
- `RestartWaiter` waits up to 2 minutes for a worker that has announced its shutdown, if the seal needs it.

Copies are staged under a number that is never sealed, so only the union reads them, and a repeated or partial copy cannot change the rows.
The writers of `INSERT ... SELECT` and of a restore have no fallback after a closed connection, because those statements restart.

**Options.** A worker that drains until its loads end, or that stays `catching_up` until then, would stall a rolling restart for as long
as the longest load. Repeating the load in `trivet load` would not help `COPY`. Logging staged rows to disk would slow every load, or, if it began at
the first failure, would not cover a second worker that never returns. Copies by the workers alone would always lack the latest batches, and copies by the
writers alone would miss those of an idle or finished writer.

**Test.** `InterruptedReplicasTest`. Two tests expected 40001 after crashes in turn. They now crash the replicas together, with the same assertions.

On 8 and 10 real workers with 48 MB and throttled links, loads of 3 million rows outlasted up to 24 kills, shutdowns, freezes and partitions each, with all nodes
ready in between. Counts, sums and a check of each row's values were exact, also with a worker killed afterwards. A first version failed one of nine loads:
a pass that overlapped the seal found nothing to copy, and made its worker ready.

**Cost.** Nothing in a load without failures. A shutdown writes up to a fifth of the worker's memory. After a crash or a silence of 12 s, the load copies that
worker's staged rows, which takes its links and disks about as long as it took to send them, and can leave three copies until the seal.
A worker that returns during a seal is `catching_up` until the seal ends. There are five new messages.

**Limits.** Two failures that overlap, with the second before the first worker is ready, can still give 40001, at the end of the load. So can a second crash in
one narrow case: a batch that only the first worker had received reaches its other replica after the copy, and that replica crashes before the next
pass. Passes follow after 1, 2, 4 and more seconds. If a copy fails four times, as on full disks, the worker becomes ready without it.

**Two workers.** A tester suspected that one SIGTERM holds a running write for 2 minutes there. It does if the worker stays away, and that is intended:
the write cannot be acknowledged with one copy, so the alternative is to fail it in every rolling restart. On real processes, a `COPY` succeeded when the worker returned after 10 s,
ended at its `statement_timeout`, and otherwise failed with 53000 after 120 s. New writes failed with 53000 at once.

**On 240 workers.** An independent tester (a model) ran fbd3c359 with `siltmark-240` at scale factor 30. All five loads, in both layouts, succeeded under 35 kills, 7 freezes and
6 partitions in turn, and their sums equaled DuckDB's. All 169 answers of 54 queries under 26 further faults were exact. Overlapping faults and `COPY` were not run at that size.
