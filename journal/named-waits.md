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
