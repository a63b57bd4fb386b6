# One join table for all lanes

## Problem

The table of [hash-join.md](hash-join.md) was one array, built by one lane beside a second copy of its
rows, and it spilled above 2 GB. With 8 lanes and 20M rows, a build took 360 to 400 ns of the machine's
core time a row. A probe with a string key took 120 to 280 ns.

All figures are from 8 vCPUs of an AMD EPYC. The same build varied by up to 1.7x between processes, so
only large differences count. A probe reads one payload column, and all rows match.

## The roofline

Nanoseconds for each random 8-byte read, with 8 threads reading at once:

| Loop | 1 MB | 8 MB | 32 MB | 256 MB |
|---|---|---|---|---|
| `output[i] = table[rows[i]]` | 1.6 | 4.9 | 8.5 | 13.0 |
| The Vector API's gather | 2.0 | 5.2 | 9.0 | 11.5 |
| Through an array of 1 MB pages | 3.1 | 15.6 | 17.8 | 24.7 |

A random probe of a large table reads the directory and a row, so about 22 ns is its limit. The Vector API
gains nothing here.

Wrong guess: that a page lookup is free, because it hits the cache. The first version had 1 MB pages, and
its probes took twice as long as before. Java cannot prefetch, and the likely cause is that only the misses
within the reorder buffer overlap: any indirection in the loop cost as much, even one through a small
`int[]`. Offsets are now computed first, and a batch that spans pages is sorted by page for 1.5 to 2.7 ns a row.

Pages of 128 MB came next. On a heap that was not yet touched, clearing one delayed a collection by up to
503 ms, so they have 32 MB and several lanes clear them ahead. Memory outside the heap would need no pages,
but a process would then keep a full heap resident beside it.

## A shared table or radix partitioning

One lookup of a 256 MB array for each probe row, on 8 threads. Partitioning buffers 16M rows a thread in
512 parts.

| Shared | Partitioned, rows of one word | Partitioned, rows of four words |
|---|---|---|
| 14.5 ns | 9.1 ns | 19.4 ns |

Rows in a pipeline are wider than one word, and each join would partition again, so probes use the shared
table. Only the build is partitioned, which makes it parallel without locks or atomic instructions. With
one lane that pass made a build of 150,000 rows slower (20.7 against 15.9 ns a row), so it starts at 8 MB there.

The second directory, for duplicates and collisions, could not be split by partition. Those rows now
follow their entry's single rows.

## Results

Core nanoseconds a row. Build times include generating the rows.

| Keys | Rows | Lanes | Build, before | After | Probe, before | After |
|---|---|---|---|---|---|---|
| Dense | 150K | 1 | 17 to 23 | 19 to 24 | 4.5 | 2.9 to 4.4 |
| Sparse | 150K | 1 | 19 to 22 | 17 to 24 | 9.2 to 10.0 | 9.2 to 9.8 |
| Text of 12 to 20 bytes | 150K | 1 | 41 to 43 | 43 to 50 | 120 to 127 | 37 to 55 |
| Dense | 20M | 8 | 74 | 34 | 24 to 28 | 28 |
| Sparse | 20M | 8 | 400 | 56 | 36 to 44 | 54 |
| Sparse, probed in rough order | 20M | 8 | 408 | 53 | 37 | 16 |
| Text of 12 to 20 bytes | 10M | 8 | 524 | 86 | 282 | 137 |

Two probes became slower. Random sparse keys in a large table pay for the sort by page.
Sparse keys with eight rows each share an entry more often: 56 against 47 ns at best. Checking
their codes in a pass of its own took 78, and was removed.

## What each change gains

| Change | Measured on | Without | With |
|---|---|---|---|
| Adjacent slots for each range of codes | Probes in rough order, 20M rows | 47 to 49 ns | 19 to 22 ns |
| The same | Random probes | 49 to 54 ns | 51 to 55 ns |
| Recycling the build's chunks | Collection time of five builds of 20M rows | 77 to 95 ms | 33 to 46 ms |
| One lookup for each dictionary entry | CPU of q01 with text keys, scale factor 6 | 10.9 s | 6.2 s |
| Copying runs of one partition together | That loop in q02, scale factor 12 | 0.61 s | under 0.2 s |
| One lookup for each run of equal keys | The slot and read loops in q02 | 2.96 s | 2.65 s, with its own |

A row's strings are one record, which replaced three arrays for each column and so two cache misses, and
keys are compared in place. Codes of 32 bits collided in any table over 65,000 rows, which sent every batch
through the path for duplicates; they now have 61. These two went in together, and are the text rows above.

After all this, joins take about 40% of q02's CPU time, and 7% of q12's, which is mostly aggregation.

## Not tried

Strings within the row's words would save the third cache miss of a text key, but need a bound on their
length. Selection vectors would save copying the probe columns after a join that drops few rows, which is
1.6 of q02's 14 CPU-seconds.
