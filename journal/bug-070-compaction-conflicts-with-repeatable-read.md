# Bug 70: compaction gave a `REPEATABLE READ` update 40001

**Found by** the reviewer (a model).

**Symptom.** A merge between a transaction's first query and its `UPDATE` failed it, with no other writer.

**Cause.** Deletions mark rows by position, and the snapshot's loads no longer existed.

**Fix, in part.** Once a row change is registered, no merge of its table commits. If the table's rows and definition
are then still those of the snapshot, the transaction takes over the table's current loads, which have the same rows
(`FixedSnapshots`). That costs one more read of the catalog for each such statement.

**Still open.** If another transaction has also added or deleted rows of the table, the current loads are not the
snapshot's rows, and a change of a moved row gets 40001 as before. Two options were considered and not built. Deferring
merges for every open snapshot lets one long export stop a table's compaction, and slow its loads. Translating positions
needs a stored map for each merge, because a merge sorts. Matching the moved rows by their values was rejected too,
without a trial: it cannot tell a moved row from one that another transaction has deleted and inserted again, so it would
replace a needless error with a missed conflict.

**Tests.** `CompactionIsolationTest.repeatableReadUpdatesRowsThatARewriteHasMoved`, and the expected failure
`repeatableReadUpdatesRowsThatWereMergedWithNewerOnes`.
