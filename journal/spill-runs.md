# Spilling in long runs

## Problem

Temporary files were written and read in 32 KB requests. At 200 MB/s and 8 ms a seek, a join's eight
interleaved partition files got 4 MB/s.

## Options

- **Larger blocks.** Each lane would hold a block of 26 MB for each partition, 3.3 GB on 16 lanes, and a
  block is also the unit of decoding and of a remote read. Not built.
- **One log for all partitions.** Writes would be sequential, but reading one partition would seek for
  each of its blocks. Not built.
- **Runs of small blocks (chosen).** Lanes share a partition's file, whose store queues 16 seek times of
  blocks at once. The disk's queue serves them without a seek. Sorts, aggregates and stored outputs use
  the same store, and their code did not change.

The buffers are reserved in the node's pool and not in the query's grant. In the grant, their growth would
evict further partitions.

## Results

`workload/thresholds/large_table.sql` on 8 cores. Shares of the sequential rate while the disks are busy,
and over the query's whole time:

| Run | Two disks | One disk |
|---|---|---|
| 200 MB/s and 1.6 MB a seek; files of 13 MB; a spill that was not planned | 69 to 75%; 33 to 35% | 89%; 63 to 68% |
| 50 MB/s; memory and seeks at 1/80 of a real node; planned | 97%; 85% | 97%; 77% |

In the first run a file was a single run on a random disk, nothing was read while a partition was probed,
and the two-disk worker waited for the other. Before the second, runs went to the least used disk and the
next partition's build file was read ahead. We did not measure those two changes separately.
