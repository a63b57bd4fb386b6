# Checksums of temporary files

## Problem

One flipped bit in a spill file gave a count of 999,999 for 1,000,000 rows. One in the coordinator's
spool was stored by `CREATE TABLE AS`. Data files, staged rows and catalog records had checksums;
spills, fragment outputs, mirrors and spools did not. All four are a `BlockStore`.

## Where the checksum is kept

| Option | Flipped bit | Zeroed block | Intact block at the wrong position | Cost |
|---|---|---|---|---|
| A trailer in the file | found | found | missed, unless the file and offset seed it | a copy or a second write per block |
| **In the in-memory block index** | found | found | found | 4 bytes per block of about 32 kB |

No temporary file outlives its process, so the index always exists. Staged rows already worked this
way. Only the second option was built, and its CPU cost (CRC32C, a JVM intrinsic) was not measured.

## What a mismatch does

It is an `IO_ERROR`, like a truncated file. Queries already restart after one, avoid that worker, and
read its mirrors or compute its outputs again. `DATA_CORRUPTED` would have repeated the read of the
same committed output once and then failed, and tells a user that a table is damaged.

The coordinator's spool is read while rows go to the client or into a load, so a mismatch there fails
the statement. Verifying the whole spool first would double its reads and still leave that window.
