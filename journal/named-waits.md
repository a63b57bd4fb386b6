# Naming every wait

## Problem

On 240 workers, the heavy joins kept CPUs 17 to 36% busy and links 6 to 13%, and all workers finished in the same instant. The profile had only each
resource's busy time, so it could not tell a slow machine from short credit windows, round trips or a virtual network's CPU time.

## What an idle core waits for

A worker has a thread for each lane, stage and range, and most are blocked at any time. Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Sum each thread's waits | The sum follows the thread count. A stage that waits for input while the cores are full would count as much as one that stalls them. |
| Scale those sums to the idle time | It adds up, but the waits of busy periods still get a share. |
| Sample the threads' states from a timer | It sees monitors and wake-ups for free. But a short query gets few samples, the sampler competes for the cores that it observes, and 240 workers on one host would wake 48,000 times a second at 5 ms. |
| **Assign the lanes at each event** | Chosen: `LaneLedger`. Running threads get a lane each, then runnable ones, and the blocked threads of the first tier share the rest. |

The tiers put a cause before its effects. A sender without credits starves the next stage, and a build that reads a disk blocks its probe. So threads
that lack a resource come first, and a wait for another local thread claims nothing. Equal shares within a tier are a convention: with one thread on a disk and
one without credits, relieving either would fill a lane.

Three things are not announced by the thread that waits:

- **A wake-up.** The time until a woken thread runs would count as its old wait, which would blame a peer for a busy core. So the waker marks it runnable.
- **A monitor.** Two buckets share a sink under `synchronized`, and the holder can wait for credits. The other would count as running without CPU time.
  An event therefore reads the states of the unblocked threads, at most every 200 µs, and the result stands for the interval that it ends.
- **A saturated link.** Sending never blocks, so a full link appears as missing credits. The throttles and sockets sum the time for which they have a
  backlog, and that fraction of the waits for peers counts as `link`.

Running time minus the carriers' CPU time is `preempted`. Builds and probes are properties of plan nodes, not of threads, so a new scheduler needs only meters
with a phase, and a `Wait` at each new place that blocks. A place without one shows as `serial` or `other`.

## Who was waited for

A sender knows its receiver. A receiver does not know which senders are still open, because streams end by a sum over a tree. It charges the peer whose message
ends its wait: in the middle of a stream that spreads evenly, and at the end it is the straggler. The tree's messages now name the worker whose counts came last,
or every worker would blame its parent. A broadcast charges the block's origin.

Blame is not passed on. Under backpressure through several exchanges, or over two hops, workers that only wait for a slow one are charged too. The slow one should
still be first, and its own lanes show no waits for peers.

## Planted causes

These are single runs of Siltmark on three cores of a shared machine, with real processes. The figures are percentages of all lanes' time. `other` was at most 1% in each.
`WaitProfileTest` has the same kinds of cause as stalls.

| Planted | Cluster, scale factor | Reported |
|---|---|---|
| Nothing | 3 pinned workers with one lane, 4, cached | q02: `computing` 75, `preempted` 11, `input` 6, `credits` 4 |
| A busy process on the core of `worker-1` | The same | q02: `input` 24. That worker had 98% of the attributed waits, and a core for 47% of the time that it needed one. q12: 95% and 42%. |
| 3 MB of query memory, cache off | The same | q02: `spill` 64, `disk` 10 |
| Links of 5 MB/s | 3 workers with two lanes, 1 | q01, q02, q12: `link` 60, 72 and 72, where the network's limit was 78, 85 and 88% of the time. `credits` had 20, 10 and 6. |
| `worker-7` stopped for 0.3 of each 0.35 s | 20 workers, 1 | q12: that worker was first, with 46% of the attributed waits. Without a planted cause, the first had 34%, since 20 workers shared three cores. |

None of these had more than 20 workers. [A run on 60 machines](where-the-time-goes.md#large-workers-on-60-machines) has 240.

## Cost

`perf` sampled one warm worker of the first cluster during q02, q05, q07, q11 and q12. The new classes, `ScopedValue` and `Thread.getState` had 172 of 58,816
samples, or 0.3%. That omits code that was inlined into other callers, and the ledger's lock has not been measured with more than two lanes.

The wrong guess was that only this cost mattered. A fragment also has a fixed cost: two readings of the process's counters, and a longer report. A join of
10,000 rows ran 600 times in each round, alternately on two clusters, each with three workers and a coordinator on the same three cores.

| Version | Median of the last rounds, in ms, without and with the waits |
|---|---|
| The first, against e135abfc | 13.4 and 14.5; 13.8 and 15.0; 13.7 and 15.0 |
| The collectors' beans looked up once, fewer threads read, and `/proc/stat` at most every 0.25 s; against d4acfc79 | 14.5 and 15.4; 14.2 and 15.0; 13.4 and 13.9 |

So 0.5 to 0.9 ms remain for the three workers and the coordinator together. That is 4 to 6% of such a query, and under 1% of one of 0.1 s. Reading the counters
only under `EXPLAIN ANALYZE` would save a part of it, but a worker does not know why a query runs, and the history would lose them.

## Plain sockets

`trivet benchmark all-to-all` first ran on loopback. Four processes on three cores sent 2.6 to 2.9 GB/s each, with 64 KiB blocks and 0.27 CPU seconds for each GB.
At 20 MB/s each, three processes needed 2.7 to 3.0 CPU seconds for each GB, probably for their wake-ups and compilation. So compare CPU time with an exchange's at the same rate.

## What is not counted

Discarded attempts count in the totals of bytes and busy times, but not in the lanes' states. The storing of a write's rows is in no profile: a worker charges all
loads to shared accounts, and a load is sealed after its plan has ended. That needs an account for each load, whose usage returns with the seal's reply.
