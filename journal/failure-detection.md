# Failure detection

A frozen or cut-off worker must be found in seconds, but 240 JVMs that saturate 32 cores must never
lose a healthy one, and an idle cluster may use one core in all.

- **Ticks, not time.** Silence is counted in ticks, and a tick passes only after a call through the
  coordinator's own event loop. A coordinator that was stopped with `SIGSTOP` for 66 s declared no
  worker silent afterwards. The workers had closed their connections; they reconnected, and it
  answered a query 2 s after `SIGCONT`.
- **Echoes.** A worker is alive as of the last reply that it echoes. Plain heartbeats would miss a
  cut from the coordinator to the worker. The echo adds one interval of delay.
- **Every coordinator decides alone.** Membership in the Raft log would give one view, but no status
  without a quorum, and 240 entries at each start. Views may differ because nothing durable depends
  on them: a commit names the replicas that confirmed it.
- **Most workers missing means that the fault is local.** A coordinator that has just started or
  been reconnected sees no workers. A statement then waits a few seconds for them.

With `worker-1` of `small-5` stopped by `SIGSTOP`, an `INSERT` that touched it was acknowledged on
substitutes after 5.6 s.

## Idle cost

The estimate was 720 heartbeats a second at 0.1 ms on each side: 0.15 cores. Measured on an empty
`siltmark-240` in three 15 s windows after its start, at a load average of about 90, the workers used
2.3, 2.3 and 1.8 cores and the coordinators 0.4, 0.2 and 0.2. The estimate took the cost of a warm
message, but a heartbeat runs in the interpreter for its first minutes, with cold caches.

| One worker of `small-5`, shortly after its start | CPU ms a second | Cores at 240 |
|---|---|---|
| Every heartbeat (load average 99) | 12.4 to 13.8 | 3.0 to 3.3 |
| Idle workers send every fifth, with the changes in [jvm-options.md](jvm-options.md) (load average 231) | 4.6 | 1.1 |

About 0.8 ms of the rest was in the threads that run the scrubber's poll, which has since gone from
1 s to 5 s. The price is that a worker which freezes while idle is found up to 4 s later.

## Lost frames

A node probed at most four peers a second, so that an all-to-all exchange would not end in 57,000
probes. Reading the code showed the price: a minute to reach one given peer of 239, and a hang if a
sender lost frames after its own part had completed, since nobody then failed the attempt.

| Option | Verdict |
|---|---|
| Probe every unconfirmed peer | N² messages after every repartition. Not built. |
| Per-peer counts in heartbeats | No more messages, but N² bytes a second at each coordinator. Not built. |
| Receivers probe the senders that they wait for | Existed, and cannot see a loss in a session that the receiver never had. Removed. |
| Messages carry confirmations, and a sender probes only what an uncommitted attempt has left unconfirmed for 3 s | Chosen. It reports a broken session until the attempt commits. |

## Congestion

With 240 workers on four machines whose tunnel dropped 1.3% of packets, TCP's backoff outlasted the
8 s of a probe, and a query failed after 12 restarts without any fault. A fixed longer timeout would
slow every real recovery. A dead node sends no replies, whereas congestion makes many replies late
before it loses one for a whole timeout. So three recent late replies make the probe and heartbeat
timeouts four times as long. A worker also dials its coordinator once more before it drops a query.

## Stalls

The heartbeat timeout alone takes 7 of the 15 measured seconds that a failure may cost a query.
Shortening it would risk declaring a busy worker dead, which also moves loads to substitutes. A
*stall* is a cheaper verdict: only queries avoid the worker, and only if they can.

The first rule was three times the slowest reply of any worker in the last minutes. It gained nothing
on a saturated cluster: in four trials the stall came at most 0.3 s before the earliest coordinator's
heartbeat timeout. In a trace of the replies, the slowest ones (up to 2 s) came in groups, and the
slowest lone one that we saw took 1.25 s.
So delays that several workers share are now forgotten within seconds, and only lone ones are
remembered for minutes.

`siltmark-240` at scale factor 30, on 6 machines with 8 vCPUs over a tunneled network:

| Rule | Traffic | Frozen or cut-off trials | Stall before the first declared failure | Extra wait of all worker faults: median, worst |
|---|---|---|---|---|
| Slowest reply of any worker | seed 0 | 6 | by at most 0.3 s, in the 4 inspected | 7.6 s, 25.0 s |
| Lone and shared delays apart, at least 1.5 s | seed 0 | 4 | by 1.8 to 3.2 s | not comparable: its baselines had no warm-up |
| The same, at least 2 s | seed 1 | 13 | a stall in each; lead not recorded | 2.4 s, 9.7 s |

The rows differ in traffic and build, so they do not isolate the rule's gain in waits. The 25 s were
two q11, struck 15 and 12 s after their arrival; faster detection cannot return those seconds. That
would need a restart point inside a segment, which an exchange does not have: a lost worker's
partitions hold rows from every sender's scan so far. The next idea is to keep the survivors' hash
tables and partial aggregates, and to have all senders scan again only for the lost partitions.
