# Load speed on large workers

## Problem

A seal used few of a worker's cores, staged `sales` took 26 bytes a row, and the loader's heap grew to
40% of the machine. On 8 cores with a quarter of `real-node-2`'s data and memory (scale factor 30, 432M
rows, throttles off), release 7026cb3 filled the 18 GB of free disk and failed after 245 s, with 9.1 GB resident.

## Steps

One run each on that machine, with the flight recorder on. The changes within a step were not timed apart;
the notes below give their shares of the profile. The workers' collector also changed between the two.

| | Load | Sending `sales` | Sealing `sales` | CPU-seconds | Loader resident |
|---|---|---|---|---|---|
| Parallel seal, smaller batches, 3 GB heap | 218 s | 85 s | 85 s | 1,290 | 3.4 GB |
| G1 in the loader, faster encoders and statistics | 125 s | 50 s | 45 s | 930 | 2.8 GB |
| The same, random layout, without the recorder | 129 s | | | | 2.8 GB |

The cluster's directory peaks at about 8.0 GB, of which 5.3 GB remain.

- **Staged size.** Dictionaries for strings and a common divisor for timestamps give 16.5 bytes a row. Loading
  in parts was not built: each part adds its own seeks to every scan until a merge has encoded it again.
- **Wrong guess: a small young generation bounds the loader's memory.** With 1 GB it still reached 13 GB. The
  Parquet reader decodes 8 pages ahead, DuckDB writes a chunk as one page, and the parallel collector grew the
  old generation to 8.6 GB with one full collection. Mapped input added 3.5 GB. Now the heap has a limit,
  the reader decodes 2 pages ahead, and mapped pages are released (0.1 GB).
- **The limit broke wide files.** Sixty columns on 8 threads exhausted a heap of 600 MB, so the thread count now
  follows the size of the file's pages. The first estimate, of 1.5 write buffers and 2 pages, was too low.
- **Collector.** At 3 GB the parallel collector paused the loader for 31 s, and G1 for 6 s.
- **Encoders.** Bit fields written one call at a time took 24% of a worker's profile, the radix sort 19%, and
  hashing strings 9%. In batches, with counting for narrow ranges, and with the staged dictionaries kept, they
  take 8%, 8% and 3% of a seal that is half as long.
- **Statistics.** Column sketches took 26% of the loader's profile. A larger cache of recent values and a
  sparser frequency sample leave 17%.

What remains is flat: 2.1 microseconds of CPU a row, for the loader and both replicas.

## Many small workers

Sixty workers of `siltmark-240` on 8 cores, scale factor 7.5, alternating: 73.1, 78.8 and 82.9 s for 7026cb3,
and 76.8, 77.5 and 75.5 s now. So they gain nothing. A cold worker spends over three times as long on a row as
a warm one. With two workers the same data took 54 s before and 39 s now.

## A fault found by reading

Spills no longer hold a lock, and at first an append skipped a bucket that was already spilling. With one hot
bucket and two disks, staged rows then had no bound. `LoadTest` now stalls a spill to check that.
