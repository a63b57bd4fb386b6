# Priorities and rates on a real link

## Problem

Without a throttle every frame went straight into Netty's buffer and the socket's, where no priority applies. The
rate came from the best of six round trips of at most 1 MB, and never changed.

## The queue

Pacing at the measured rate would order all of a link's traffic in one queue, but a rate that is measured too low
then limits the link and can never correct itself, and a receiver's full link is not seen. So each socket has a
priority queue that it drains by its own backpressure, and its buffer follows the measured rate. The price is that
traffic to different peers shares a saturated link as TCP divides it; an exchange uses all connections, so queries
still meet in every queue.

A delivery probe now overtakes queued data, so it blames a path only while no data frame arrives at all.

## Measurements

`tests/src/test/shell/capped-links.sh`: network namespaces, `tc tbf` at 20 MB/s (19.1 MB/s of payload), throttles
off, on a heavily loaded host. One run each.

| Version | Workers | Calibrated MB/s | Tracked at 20 | At 10 | At 40 | Short query alone; beside a long one (median, s) |
|---|---|---|---|---|---|---|
| `7026cb3` | 2 | 34 to 38 | unchanged | | | 0.08; 0.49 |
| `7026cb3` | 4 | 16 to 33 | unchanged | | | 0.09; 0.61 |
| Sender's clock; 10 ms of buffer for each socket | 2 | 9.6 to 19.3 | 18.9 | 9.4 to 9.6 | 28 to 34 | 0.11; 0.21 |
| Receiver's clock | 4 | 19.5 to 19.7 | 16.4 to 18.3 | 9.1 to 9.5 | 31 to 32 | 0.10; 0.58 |
| 10 ms for all sockets together (host at three times its cores) | 4 | 17.3 to 19.7 | 12.4 to 18.2 | 8.5 to 10.5 | 26 to 36 | 0.11; 0.40 |
| The same, on 8 idle cores | 4 | 19.2 to 19.8 | 19.5 to 20.8 | 6.4 to 9.0, and one at 20.8 | 21 to 33 | 0.09; 0.63 |

So calibration is accurate, but one query does not always track a changed cap: a worker that the plan gives little
to send is never saturated. With four workers a short query passes a long one no faster than before. The cause is
not known; retransmission timeouts after the shaper's drops, and the short query's small leases, are candidates.

Two wrong rates were exact multiples. Half: two workers probe each other at once, and each one's replies waited
behind its own probe data. The receiver now reports arrival times. Double: a worker's calls to itself passed through
a socket and counted as link throughput; only connections that carry exchanges count now.

A backlog on one connection means a slow receiver, not a slow link. In a gather every sender would otherwise measure
1/N of its rate, so a period counts only if most connections have one.
