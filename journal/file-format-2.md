# File format 2: sorted sections and contiguous columns

## Problem

Format 1 ([file-layout.md](file-layout.md)) was tuned to seeks of 1,600 bytes. A real seek costs 1.6 MB.
A scan paid one on every disk for each column of each row group, and only a row group was sorted.

## What each change gains

On 8 cores with a quarter of `real-node-2`'s rates and memory, at scale factor 7.5 (a sixteenth of its
data), keyed, cache off. Each row undoes one change and keeps the others, with the new read path.
Medians of three warm runs on one load; the worst runs are within 5%. The variants were not alternated.

| | q06 seconds | q06 MB | q10 seconds | q10 MB |
|---|---|---|---|---|
| **All changes** | 1.34 | 79 | 1.10 | 26 |
| 128 buckets in place of 32 | 3.96 | 104 | 4.14 | 43 |
| Row groups cut in the writers' order | 2.07 | 179 | 2.31 | 188 |
| Chunks stored by row group | 1.81 | 143 | 0.92 | 45 |
| Stripes of 16 KB | 1.67 | 76 | 1.58 | 24 |

Release 7026cb3 took 20.9 and 18.3 s in one cold run; a cold run with all changes takes 2.6 and 1.3 s.

Contiguous columns lose on q10 at this size. Its date range is one row group of a bucket, which the old
order reads with one seek, through the unused columns. The new order pays a seek for each column. It
should win once the range's unused columns are longer than those seeks, as they are for q06.

## Sorting

Both replicas must store the same chunks, whatever their memory.

| Option | Verdict |
|---|---|
| Sorted runs and a merge | Not built. Every row is copied twice more, and a merge of 200 to 800 runs is serial and reads small pieces. |
| Encode row groups during the transfer | Not built. Parallel writers overlap in their dates, so most would be encoded again. |
| **Sample sort by key ranges** | Writers send each batch's lowest, highest and one sampled key. A batch within one range is not decoded. Partitioning takes 13% of a worker's profile for `sales`, whose files are in date order. Shuffled input is tested but was not timed. |

The first key of a sample can be the lowest key, and then splits nothing off. Such a key, and any frequent
one, gets a range of its own, so the recursion always ends.

## Placement

Chunk offsets are outside the index, so replicas need not agree on them. The writer transposes within a
sixteenth of its memory, across buckets too. A second pass through a temporary file would make a small
worker's columns fully contiguous, at twice the writes; it was not built. The stripe follows the size of
the first buffer, because loads may run on disks whose seeks are not yet the real ones. Only the limit of
4 MB was measured.

## Indexes that could not be read back

`LargeIndexTest` failed on format 1 in both cases: an index above the 64 MB limit of a message could not be
copied, and a directory above 1 GB made the file count as torn. Indexes now travel in pieces and are read one
at a time, and a seal refuses an index above 1 GB before it commits.

## Compaction

In `CompactorTest`'s simulation, 1,000 loads with sections of 4 MB stay below 25 loads, and a row is
rewritten fewer than four times; before, none merged. The limit of 256 MB is computed from the seek cost, not
measured. Large merges have their own thread, because one can take minutes while inserts need small ones.

## Migration

A cluster that 7026cb3 loaded at scale factor 7.5 was rewritten in about 100 s while queries ran, and their
answers were verified. It then matched a fresh load into 128 buckets: q06 3.96 s, q10 3.74 s. Buckets never
merge, so an old cluster of few workers does not get the gain of 32 buckets.

Wrong guess: that ending the large tier's lease after each table would bound the space. The directory still
grew from 1.5 to 2.9 GB, because all other tables were rewritten during the lease of `sales`.
