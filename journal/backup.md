# Online backup

## Problem

A full backup needed the cluster to stop, and could be restored only on the same nodes.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Unit | One object for each section. Its name follows from the load and the bucket, so a backup resumes without any record of its progress. | A worker's files differ between replicas and change with each move. Packs of sections are fewer objects, but need an entry for each section in the manifest. Parquet would copy a table again after each deletion. |
| Restore | Scan the backup through `SectionReader`, and load the rows | Copying sections needs no CPU, but the bucket counts of two clusters, such as 32 and 40, need not divide each other. |
| Work | Both replicas queue a section, and the first free one takes it | A fixed assignment waits for the slowest worker. |
| S3 client | `aws-lightweight-client-java`: 88 KB, no dependencies, and no search for credentials | The AWS SDK and MinIO's client put many libraries on each worker's class path. |

A path such as `/tmp/backup` exists on every machine, and would give a backup that no restore can read. The
coordinator therefore writes a marker that each worker must see. Deleting it also stops the workers after a cancellation.

## Results

One table of 5.94 million live rows and 107 MB, with all processes on three cores of one machine and a warm page cache.

| Step | Seconds |
|---|---|
| Backup to a directory, three workers of 48 MB | 0.51, 0.38, 0.38 |
| The next backup, with the start of the command, before it verified reused files (bug 2126) | 0.9, and no file copied |
| Backup to SeaweedFS, with one worker killed after 3 s | 17.4 |
| Restore from SeaweedFS on the two other workers | 12.1 |
| Restore from the directory into one worker of 6 GB | 6.1, 3.8, 3.9 |

Each restored table had the original's count, sums and maximum. Encoding the rows again makes a restore ten times as slow as
a backup. Copying sections when the bucket counts are equal would avoid that, and is not built. Nothing was measured on hundreds of workers.
