# A terabyte on 16 machines

## Problem

Both models project. Scale factor 1,000 on 16 machines with 8 cores and 32 GB has the customer's data for each core,
but no machine can hold its 175 GB of Parquet or run DuckDB on it. The machines are virtual, with 23 GB of free disk and
a tunneled network: 230 to 450 MB/s each in all, and 50 to 210 MB/s for one connection. Disks are capped from outside at
200 MB/s and 125 requests a second, and three of them at half. Every figure is from one run.

## Preparing by week

No join of the 12 queries crosses a week, so a machine generates one, loads it, keeps DuckDB's partial results of all 36
variants, and deletes the files. `generate.sql` rounds a slice's start down, which puts one basket in the previous week,
so the slices here round up. q06's distinct customers are merged as bitmaps. Loading the week into DuckDB first took 10 s
and cut the 12 queries from 48 to 32 s; forcing the written join order gained nothing. The 14.4 billion rows took 24 minutes.

## Faults that only this size showed

| Fault | Evidence | Change | Effect |
|---|---|---|---|
| Merges were limited by the slowest link, although they send nothing | 9 MB/s a worker; `sales` fell 88 loads behind | Only disks limit a merge of placed loads | 25 MB/s, now limited by one scanning thread |
| A merge could need a second copy of a whole table | By reading: 10 GB beside 14 GB on a disk of 23 GB | At most half of the free space | No disk filled |
| One connection does not measure a link | 53 to 196 MB/s | Four peers at once | 105 to 376 MB/s; 259 to 401 once tracked |
| Short `O_DIRECT` reads do not measure a disk | 20 MB/s under a cap of 200 | A scan of 64 MB; repeated in at most 1% of the time | 194 to 211 MB/s |
| The page cache cut scans into small requests | 10 to 100 KB each; q10 11.8 s, and q01 unfinished after a minute | Direct reads, below | q10 2.1 s, q01 17.7 s |
| A broadcast had 1.5 MB in flight on three connections | 80 MB/s | Windows follow the budget | 110 MB/s |
| It then ran at the slowest connection's rate | q02 77.6 s | Direct edges among few large workers | 150 to 250 MB/s; q02 66.5 s |

## Direct reads

Beside a heap of 28 GB the page cache has 4 GB. Even `dd` then got 1.65 MB a request, against 3.7 MB on an empty
machine. Scans got far less, probably because the pages that stay cached split each read-ahead. Trivet already reads ahead
and has its own cache, so a worker with over half of the machine's memory bypasses the kernel's. Smaller workers keep it,
since there it may hold all data. A read covers the contiguous requests that are queued, up to 4 MB, so nothing is read in vain.

| Buffer | Request | Disk |
|---|---|---|
| Ordinary pages | 0.5 MB | 62 MB/s |
| `MADV_COLLAPSE`, or a new fault, after `-XX:+AlwaysPreTouch` | The same on most machines: no huge page was left | 62 MB/s |
| A new fault, before the heap is touched (**chosen**) | 3.3 MB | 200 MB/s |

The last row also began with the table files evicted from the page cache; the two changes were not timed apart.
The tracked rate then rose to 245 to 484 MB/s, because this device's two caps overlap while the model adds seeks and
transfers. With direct reads it now rises above the calibration only as far as a sample's own throughput.
That still gave up to 267 MB/s, and once 364, probably from the limiter's bursts after idle times. Counting only samples
without idle time gives 209 to 220 MB/s after four queries.

Wrong guess: that any queued request which continues a read will be served next. A calibration beside queries found a
seek time of 0, scans then alternated short reads, and that worker read at full rate while q08 stood for over two minutes.
A test shows that each such read fetched a run and dropped it. A run now ends at an account's first request elsewhere,
and a seek is timed over 64 reads.

## An aggregate's buffers

q12 took 63 s against a prediction of 27 s, and for half of that most workers had one busy core. A lane whose buffers
reached their limit drained all of them, and meanwhile blocked the exchange that feeds the others. It now drains one
partition at a time. The same arrival under traffic took 49 s in place of 66 s, with other changes beside it. The rest of
the difference is not explained.
