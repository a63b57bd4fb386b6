# One results page

## Problem

Ten reference pages held runs from 24 commits, on different machines, some of them disturbed by builds. A reader
could not tell which figure described the current code, and most predated the rebuilt data path.

## Options

| Option | Outcome |
|---|---|
| Keep each run beside its mechanism, with its commit | Rejected: every change outdates figures on pages that it does not touch. |
| Copy all tables into the journal | Rejected: the entries have the runs that decided something, and git has the rest. |
| One [results page](../docs/performance.md), without figures that were not measured again | Chosen. |

`git show 182c9d37:docs/PAGE.md` has the earlier tables. Their charts are in that commit's `docs/images`.

## What those runs showed

| Page | Finding |
|---|---|
| `load` | At 40 queries an hour with the cache on, the 95th percentile projected to 83 s keyed and 351 s in the random layout. Keyed, it was close to the time of q07 or q11 alone; in the random layout, queues formed. |
| | `dense-40` at scale factor 50 answered about 17 queries a projected hour, limited by CPU. At saturation no resource of `siltmark-240` exceeded 79%. |
| | At 3.6 times the highest rate, throughput held, all 539 accepted queries were answered, and 161 were refused within 0.09 s. |
| `scaling` | At equal data and CPU for each worker, the 95th percentile on 1,000 workers was 1.5 times that on 240. Messages grew as N^1.6 up to 240 workers, because blocks shrink; the coordinator's CPU time at most linearly. |
| | On 32 machines, q11 varied from 12 to 31 s between runs. The cause was not found. |
| `planner-results` | One repartitioned pipeline took 2.6 to 5.3 times the default plan's time, but no run showed every link saturated. `materialize_all` took 2.9 to 7.5 times, and uniform shares 1.25 to 1.60 times. |
| | The default was within 10% plus 0.2 s of the best forced strategy in 145 of 150 cases. The forced strategies then lacked late lookups and eager aggregation. |
| `adaptation` | With a fifth of the workers confined to a quarter of the CPU, the disk-bound q01 took 1.56 times its allowed time: its roofline assumes that their disks stay in full use. |
| | A join with a hot key was faster than the even one, because the hot rows cross no link and the key column compresses better. |
| `performance` | Trino 476 took 6.8 times Trivet's time in the random layout, and 5.0 times on 32 machines, but with less warm-up and fewer runs. |
| `operator-performance` | The worst TPC-DS ratios at scale factor 1 came from `numeric` division and sums (q04), 15 scalar subqueries over one table (q09), and union branches that run in turn (q33). |
| `storage` | The keyed layout took 0.63 times the bytes of zstd Parquet. A cluster aged by 5,000 loads took 1.02 times as long as a fresh one. |
| `resizing` | With throttles, adding two workers to `small-5` at scale factor 0.6 took 38 s when idle and 126 s under load. |
