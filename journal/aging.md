# Keeping an old cluster as fast as a new one

## Problem

Each load adds a file on every worker, a section in every bucket, an entry in every plan and two in
the catalog's log. After 5,000 small loads, times must be within 10% of a fresh cluster's.

## The comparison

Loading extra rows would need new reference answers and would compare unequal data. The benchmark
holds back part of the dataset instead. "Fresh" alone is a poor control, because 240 JVMs keep
compiling for minutes, so it also reloads the tables in the aged processes.

## What was changed

| Finding | Change |
|---|---|
| Up to seven small loads stayed for good. On `small-5` at scale factor 0.1, six extra loads made the aged cluster 1.20 times as slow as the reloaded one (one run, on a busy host). | A table that has been quiet for 10 s merges all its tiny loads. |
| Loads with sections over 64 KB were never merged. At full size a 15-minute load has about 400 KB, so every plan would have listed all of them. Found by reading. | Sections up to 2 MB merge. |
| A merge read one section at a time, each behind the queries. | Scans overlap, and later became one for each load ([resizing](resizing.md)). |
| A worker's heap rose from 14.9 MB after 500 loads to 15.6 MB after 5,000. A heap dump held 3,914 loader ids: the time of each peer's last disconnect. | Only nodes are recorded. The run was not repeated with this fix. |

I expected the Raft log to need work. It did not: it is purged in 8 MB segments, and a coordinator's
files stayed between 3 and 15 MB. Labels do accumulate, since each applies once for the life of the
cluster, and each labeled commit copies their map.

## The run

`siltmark-240` at scale factor 30, commit `c80c670`, on five machines with 8 vCPUs. The tunnel between
them dropped packets, and the failure detector of that commit took the resulting stalls for lost
connections. Four queries failed after repeated restarts, the last three q07; no worker was down.
The first failure ended
the benchmark after 3,689 loads and 46 minutes. Three minutes later a patched client sent the other
1,311 loads to the same processes in 15 minutes. The benchmark now reports a failed query and goes on.

| Loads | Stored loads | A worker's files | Worker heap, MB | Coordinator heap, MB | Catalog files, MB |
|---|---|---|---|---|---|
| 500 | 16 | 52 | 14.9 | 63 | 10.6 |
| 1,500 | 16 | 65 | 14.9 | 60 | 3.3 |
| 2,500 | 25 | 48 | 15.1 | 70 | 12.5 |
| 3,500 | 42 | 164 | 15.5 | 71 | 13.4 |
| 5,000 | 32 | 54 | 15.6 | 70 | 14.6 |

Among the last 1,311 loads, the median took 1.2 to 1.4 s and the 95th percentile 3.2 s.

| Median of three, s | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 | q11 | q12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Aged | 2.71 | 20.2 | 1.79 | 1.73 | 5.02 | 1.57 | 10.4 | 2.56 | 3.82 | 0.49 | 20.6 | 5.11 |
| Reloaded | 2.74 | 11.1 | 1.57 | 1.51 | 4.65 | 1.63 | 9.85 | 2.58 | 3.31 | 0.47 | 20.4 | 5.27 |

The ratio of the geometric means is 1.097, and 1.05 without q02. I did not find out whether q02 got
another plan from the merged statistics or was restarted by lost packets. The fresh times of single
queries were lost with the first client; their geometric mean was 3.64 s.
