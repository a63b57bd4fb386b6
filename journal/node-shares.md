# Tracking rates, and shares for slow workers

"Separate machines" below are five with 8 vCPUs, 48 workers each, over a tunneled network, at scale factor
30 on `siltmark-240`. `small-5` runs are at scale factor 1 on a busy 32-core host.

## Problem

Disk and link rates followed real work only after a second of busy time, as an average that needed four
samples to recover. The CPU rate was calibrated once. A worker with a slow link still received every
broadcast. Nothing measured a worker that got no work.

## Measuring CPU

| Option | Verdict |
|---|---|
| CPU time over run time plus run-queue wait | Rejected on paper. In a shared pool it is one minus the utilization, so a slow worker that gets less work looks fast again, and shares oscillate. |
| Read the affinity mask or the cgroup quota | Rejected: it misses a noisy neighbor, and it is configuration, not measurement. |
| Calibrate all workers again, periodically | Rejected: half a second of every core each time. |
| Process CPU time over elapsed time, only while the lanes are runnable for 75% of it | Chosen. A saturated worker shows its capacity, and an unsaturated one changes nothing. Other queries count as CPU obtained. |

The last option cannot see a recovery, because a relieved worker is never saturated. So the
coordinator has the slow workers, and only them, repeat the calibration together after a query.

## Leaving a worker out

Broadcasts and replicated builds cost every worker the same whatever its share. So when some workers
have at most half the median link or CPU rate, the optimizer also plans without them and takes the faster
prediction. With one host confined to 2 of 8 cores, q05 on the separate machines went from 4.25 s to 7.78 s,
then 5.65 s, then 5.31 s, against 5.00 s that the remaining capacity allows.

## Shares between the extremes

The scan weight of a one-disk worker used to rise smoothly from 0.5 to 1 with the predicted CPU demand.
When the model's decoding cost was raised, q01 was predicted at 2.3 s of CPU against 1.7 s of disk, and its
busiest disk worked 1.48 times the mean, up from 1.04.

The two errors are not symmetric. Disk-proportional shares in a CPU-bound query give the busiest worker 9
buckets in place of 8, and equal shares in a disk-bound one cost 1.8 times. With 8 buckets a worker, every
weight below 1 gives some worker 9, so the weights in between gain nothing. A slow disk now gets its
rate's share unless the other resources would hide it entirely.

Equal predictions were still too small a margin. On one machine, keyed q11 was predicted to be CPU-bound,
so its one-disk workers got full shares, and their disks were busy for 6.9 s of its 9.7 to 9.9 s. A run that
chose shares by disk rate had 4.0 s and took 7.8 s. A disk now counts as hidden only at half the other
resources' time.

For the same reason a predicted fan-out does not decide the shares. With the estimate of sales and
products made 100 times too high, q04 on `small-5` took 4.18 s against 2.12 s, all of it from equal shares.
With this rule alone it took 3.06 s.

## The one-disk row

Measured shares bring q01's busiest disk to 1.04 times the mean, yet q01 gained only 1.37 times over `uniform` (2.53 s
against 3.46 s), with 1.77 s of disk time. A plan that a wrong estimate produced took 2.16 s, which gave the cause away.
q01 broadcasts suppliers, and only then scans products for a second broadcast. By then the products' few bytes
queue behind the same attempt's read-ahead of sales, and the disks idle during the late broadcast.

In a trial, the scans under a broadcast got an account with the next better rank. q01 then took 2.14 s against 3.38 s
(1.58 times), in a separate session on the same machines; q06 and q08 took 1.28 s and 1.97 s, against 1.15 s and 1.87 s
before. The change is not in the product yet.

q06 cannot show the failure any more: it reads 355 MB, is bound by CPU, and so gets equal shares on purpose.

## Confined CPUs under a disk-bound query

q01 stayed at 1.56 times its allowed time. The cause was not established. A guess: a worker that also waits for its
disks is not always saturated, so only some of the confined workers are found, and their probe, without the others
competing, clears them again. Probing the whole host of a slow worker would test that.

## Not done

A one-disk worker that scans less could own more hash partitions. The work vector does not say which
part of the CPU demand is on the hash lanes, and in the keyed layout most exchanges go to the scan lanes.
At most 11% of a CPU-bound query is at stake.

## Why CPU balance is hard to show

On the separate machines at one early commit, over 17 single runs of 8 queries:

- The five hosts' mean CPU time for the same work ranged from 0.84 to 1.28 of the overall mean.
- One-disk workers used 0.41 to 0.87 of the mean.
- In q01, q03, q04 and q06 a worker has about 0.2 CPU-seconds, and the busiest, at 1.4 to 2.3 times the mean,
  was a different one in each run. That points to one JVM's compilation or collection, not to its rows.

`benchmark adaptation balance` therefore reports the sum over several runs beside the worst single one.
