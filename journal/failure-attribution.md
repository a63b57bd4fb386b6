# Failure attribution

## Slow disks

A load once failed with "the catalog lost its quorum" on a saturated machine. Ratis's appender sends
no heartbeat while a follower syncs, and the leader steps down after 2 s without a reply. Stalling the
syncs of all nodes reproduces the loss of the quorum. Real saturation did not: the old code passed
240 s on 8 cores, but with four large writers the disk was busy only about a third of the time.

| Option | Verdict |
|---|---|
| Longer election timeouts | Slows every failover, and a sync can take longer still. Not built. |
| Acknowledge before the sync | Loses acknowledged commits. Not built. |
| The leader asks a silent follower whether it is still writing; requests wait while a quorum answers | Chosen. Neither sends a message unless something is already slow. |

`--saturate --seconds 600` on `small-5` and 8 cores (load average 80, disk 84% busy at 880 MB/s)
then had 2,210 loads, 2,057 answers and no violation. A slow disk was not available.

## A coordinator that is cut off

"Most workers are missing" was the only sign of a local fault. It failed when half had returned, and
for statements that were already running. Having a quorum is no sign either, since Raft reconnects
before the workers do. Now another coordinator pings the missing workers before any error names them.
36 faults of coordinators and of two workers gave no violation of the stricter check.

## Statements that end workers

A JVM that exits for lack of memory says nothing to its peers, so it looks like `kill -9`. What can be
told apart: a shutdown, which the worker announces; silence, where a ping times out; and a broken
connection, where the same incarnation answers. The first version read the incarnation from the
heartbeats, and missed a worker whose new process listened but had not yet sent one.
