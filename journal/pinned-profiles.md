# A model on one machine that shows the waiting

## The problem

On 240 large workers on 60 machines, the 12 joins took 3.7 times their limit, and CPUs were 17 to 36% busy during the heavy ones.
`siltmark-240` showed nothing of that: its workers share all cores, so a worker that falls behind borrows the cores of those that
wait for it. Loopback also has no round-trip time, and all cores have one speed.

## Cores

A worker group's `core_count` pins each worker's JVM with `taskset` from its start. The launcher records its own cores in the
cluster's directory, so `start-node` gives a worker the same cores under any affinity. Retired workers keep their position, or a
restarted worker would move onto a running one's cores.

## CPU speeds

| Option | Outcome |
|---|---|
| Spin inside the engine, at the end of each time slice | Not built. It would spare the collector and the event loop, a fifth of the CPU time, and count the spinning as work. |
| A competing process at normal priority | Not built. It gets at most half of a core, and what it takes depends on the number of the worker's runnable threads. |
| `SIGSTOP` and `SIGCONT` | Not built. Each wakes every thread of the JVM. |
| A cgroup quota | Not built. An idle worker saves its quota, so it would not be slower in a burst. |
| A real-time thread on each core that spins for a part of every 2 ms | Chosen. It needs a privilege, but slows everything alike, and leaves the worker's CPU time as it was. |

The speeds are a pure function of the seed, the worker and the wall clock. The benchmark evaluates the same function over each timed
run, so its roofline uses the capacity that was really available. Two busy loops on two throttled cores, for 3 s, once:

| Speed | 0.888 | 0.715 | 0.718 |
|---|---|---|---|
| The loops' CPU time over the elapsed time | 0.878 | 0.703 | 0.695 |

So the switches cost 1 to 2 points more than the function says, and the roofline is that much too strict.

## Round trips

Each node delays the frames that it sends by half of `round_trip_micros`. The injected delay of the fault tests had one timer and two
thread switches for each frame, and reordered frames when it changed. Both now use one queue with one timer on the event loop. That
timer has a resolution of 1 ms, so under load a nominal 2 ms can be up to 4 ms.
