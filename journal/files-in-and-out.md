# Loading from S3, and exporting Parquet

## Problem

`trivet load` read only local files. The only way out was `COPY TO`, as text through one thread of the coordinator.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Reading S3 and standard input | Copy to a temporary directory, and load that. Each byte is fetched once, and a failed download ends before the load begins. It costs local space, and the download does not overlap the load. | Ranged reads in place. The loader scans a CSV file once to cut it and once more for `--create`, and reads each Parquet page header apart before the pages. |
| Hiding the files of failed attempts | Writers only upload: a hidden file, or a multipart upload that they do not complete. The coordinator publishes the receipts of the last attempt. A frozen worker that wakes up later cannot add a file. | Writing final names and deleting the losers shows duplicates meanwhile. A staging prefix needs a copy of each object on S3. |
| When workers write | After the last fragment has stored its output, as for `INSERT`. Restarts, checkpoints and revised plans need no change. | A sink in the fragment would save the temporary copy, but each resumed range would need its own commit. |
| Encoder | Hardwood, which the loader already uses, without its thread pool | parquet-java needs Hadoop's classes on every worker. |
| Who may export | Superusers, as for backups | An ordinary user could write into a data directory, or make the nodes call any address as an S3 endpoint. |
| `numeric` without a scale | `decimal(76,38)`, or an error | A string is exact, but an average would not be a number in any reader. `decimal(38,9)` rounds. |

## A fault in a library

The test that cuts a file of two Zstandard frames at every byte loaded the first frame alone, and succeeded.
zstd-jni's `ZstdInputStream` returns the end of the file when the start of a truncated frame is in the same buffer as the
end of its predecessor. The loader now calls the decoder itself.

## Speed

Ten million `sales` rows (829 MB of CSV), and two workers of 2 GB. All processes ran on six cores that other jobs shared, at a load
average of about 60 on 32 cores, so the CPU seconds are more reliable than the times. The load is the whole command, with the JVM's start.

| Three alternating runs | Seconds | Loader's CPU seconds | Nodes' CPU seconds |
|---|---|---|---|
| CSV load before | 12.4, 9.7, 10.1 | 21.7, 21.1, 21.4 | 9.1, 8.5, 8.4 |
| Parsing UTF-8 as bytes, and cutting ranges a word at a time | 9.2, 9.2, 9.1 | 17.3, 19.1, 19.0 | 8.4, 8.7, 8.1 |
| DuckDB 1.5.1 into memory, and into a file (one run each) | 2.1, 3.8 | 9.1, 12.4 | |
| Export of that table (162 MB) | 2.8, 2.5, 1.8 | | 8.0, 9.3, 6.9 |
| DuckDB's export from memory, with the same codec and no sync | 1.6, 1.0, 1.1 | 4.7, 4.2, 4.5 | |

One earlier pair of loads showed no gain: 8.0 s before and 8.4 s after, with 19.9 and 19.4 CPU seconds. The word search took 0.8 s
from the serial start, and the parser about 1.5 CPU seconds from the threads. The profile had promised more, because FastCSV was 31% of its samples.

The goal of loading as fast as DuckDB is missed. Of the 9.1 s, 1.8 pass before the threads start, and about 2.8 after they end, while the workers
sort, encode and sync two replicas. The JIT compiler takes 4.5 CPU seconds. No method has more than 11% of the threads' samples.
Hardwood takes 62% of an export's samples, most of it in dictionaries.
