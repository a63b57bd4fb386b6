# Sending bucket maps once

## Problem

Each fragment's request holds the lane of every bucket, and each scanned table's replica map. Both grow
with the worker count, and go to every worker. On 240 workers a coordinator sent 26 MB for the mean query
and 8.7 MB for a trivial join, which would be 17 times as much on 1,000.

## Options

- **A multicast tree** takes the load off the coordinator, but every worker still decodes everything.
- **Tracking what each session has received** needs ordered frames and agreed evictions.
- **Digests, with a resend on a miss** need neither. The sender omits a value that it has recently sent to
  anyone. A worker that lacks it says so before running the handler, and gets the whole request.

Only the last was built.

## Result

240 workers on four machines with 8 vCPUs, scale factor 30, before and after `a9aedf1`:

| | Before | After |
|---|---|---|
| Coordinator bytes, trivial join | 8.74 MB | 0.44 MB |
| Coordinator bytes, q02 | 30.8 MB | 4.8 MB |
| Trivial join, median of 50 runs after 100 | 205 ms | 215 ms |

Wrong guess: that this was the trivial join's time. It did not change measurably at this size. A worker
spends 15 to 18 ms of CPU on that query, and its profile is flat: the JIT compiler has 17%, decoding the
request 5%, socket writes 5%, opening scans 8%, and no other method more than 3%. The code runs once for each
query in each of 240 JVMs, so it is interpreted or cold. After 200 more runs the median was 177 ms.

The change stays for large clusters. On 1,000 workers the mean query costs the coordinator 17 MB, and a
query whose maps were not cached cost 70 MB. With the first capacity, 1 MB, the 12 queries' maps evicted
each other there, so the sender now remembers 2 MB.
