# Bug 2520: a batch of the history could be stored twice

**Found by** a reader of the code (a model).

**Symptom.** After an unknown outcome and 1,000 further loads, the coordinator took its committed batch for an aborted
one. It was not seen on real processes.

**Cause.** `HistoryWriter` looks for the commit in the catalog's last 1,000 loads.

**Fix.** The catalog keeps the last commit of each coordinator into each internal table, however old. The last 1,000
records, on which outcomes of entries can depend, are the same as before, so old logs replay alike.

A record is dropped with its table. The writer at first looked only for the load of a batch's first series, whose table the size limit can drop
before another's. It now accepts any load of the batch. That case was found by reading, and has no test.

**Test.** `OldLoadRecordTest.internalTableKeepsItsLastCommit`.

**Cost.** One record for each coordinator and internal table.
