# Bug 86: other rows under a committed label were discarded

**Found by** the reviewer (a model), in [load-labels.md](../load-labels.md).

**Symptom.** `COPY`, `INSERT` or `trivet load` of different rows under a committed label succeeded and stored nothing.

**Cause.** A client that set a label was trusted to be retrying.

**Fix.** The catalog stores a row count and a 64-bit multiset hash for each label and table (format 5). A skipped load
reads and hashes its rows, and the entry compares the totals, so overlapping attempts are covered and batching does not
matter. Other rows give 42710. NULLs do not enter the hash, so a retry still matches after `ADD COLUMN`. A retry without
rows loses none and succeeds. The loader passes its checksum through `trivet.record_checksum`.

A tester (a model) then found that integer 2 matched numeric 0.02 after a column was replaced, so the hash also covers
the types (`LoadLabelTest.distinguishesEqualBitsOfDifferentTypes`).

**Cost.** A retry runs its query or parses its input. One whose source table has changed gets 42710 in place of a
notice: it cannot be told from a reused label. At first, so did one with `now()` ([bug 180](bug-180-volatile-retry.md)).

**Limit.** An older label has no checksum, and its rows may have been changed since, so none can be computed. At first its
retry was compared by row count, which still discarded other rows of the same count. Now any rows under it give 42710, whose
message says that a first attempt is stored: a correct retry across the upgrade gets an error, but nothing is lost.
`LabeledLoads` makes this check before it proposes the entry. The state machine keeps the comparison by row count, because stored
entries must replay with their original outcome. `LabelWithoutChecksumTest` fails without the check.

**Test.** `LoadLabelTest.refusesOtherRowsFromAnotherSession` and `comparesOverlappingAttemptsAtCommit` fail without the
fix. `TransactionTest` and `StoredClusterTest` each expected the silent skip of a different row, and now expect 42710.
