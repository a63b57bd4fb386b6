# Bug 88: memory and disk space outside the stated limits

**Found by** the reviewer (a model), in the journal and the documents.

**Result spool.** A spool could take 256 GiB of the disk that holds the catalog. A coordinator's temporary files now
leave a gigabyte free, or on a fuller disk as much as they take, and the statement gets 53100. `TemporarySpaceTest`
shows it; a real full disk was not tried.

**Labels.** They grow for ever, because each applies once for the life of the cluster. Dropping one would break that
promise.

**Still open.** A seal waits for as long as a query holds its worker's memory (`OpenBugsTest`). Oversized rows and
exchange reserves lie outside the pool. a3b67e70 charged those to the pool, together with speed work on the same
classes. That change has not been separated and taken over yet.
