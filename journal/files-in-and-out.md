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
