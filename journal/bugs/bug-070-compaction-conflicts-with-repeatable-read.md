# Bug 70: compaction gave a `REPEATABLE READ` update 40001

**Found by** the reviewer (a model).

**Symptom.** A merge between a transaction's first query and its `UPDATE` or `DELETE` failed it, although no other
transaction had changed its rows.

**Cause.** Deletions mark rows by position, and the snapshot's loads no longer existed.

**Fix.** Once a row change is registered, no merge of its table commits. If the table's rows and definition are then
still those of the snapshot, the transaction takes over the table's current loads (`FixedSnapshots`).

Otherwise the statement marks the snapshot's positions, which its transaction goes on reading, and translates them into
a second deletion load, which it commits (`RowChange.translateAddresses`, `AddressTranslationBinder`). Values alone
cannot tell a moved row from one that was deleted and inserted again. So a merge now stores each row's origin: the load
that inserted or last updated it. Rows with the same origin, label and values can only become fewer. If their count is
unchanged, nobody has changed one, and they are paired by rank. If it is not, the statement gets 40001. Values are
compared by a digest of their bits, because equality would pair 0 with -0, or `1 day` with `24 hours`.

**Limit.** Identical rows of one origin have no identity of their own. If two transactions each change some of them,
which takes a condition such as `random() < 0.5`, and a merge intervenes, they conflict even if the subsets were
disjoint. No client can tell that from an overlap.

**Options that lost, without a trial.** Deferring merges for every open snapshot lets one long export stop a table's
compaction. Storing each row's first position too would need no comparison of values, but that column hardly compresses.

**Cost.** Each merged load stores two hidden columns, which queries do not read. The label is constant unless the
sources have labels. The origin needs about log2(n) bits a row where the rows of n loads interleave. That
dominates a table which compresses well: a tester measured a merged one that was seven times larger, 874 against 124 KB.
The fix of bug 420 does not change that. After it, 2 million integers from eight loads took 2,385 KB against 1,629 KB
at 259d100 if the loads' ranges interleaved, and 1,635 KB if they did not.
`StoredColumns` has one more field in catalog format 5. Under `REPEATABLE READ`, each row change reads the catalog up to
two more times. One that translates scans the replaced loads twice and the newly merged ones once, with all columns, and
reports a conflict at once instead of at the commit.

A tester measured 12 s for a translated deletion with 1,600 columns. These are three alternating runs on two worker
processes of 48 MB, at a load average of 110 to 160 on 32 cores; the last cell's runs came later, in a row.

| Seconds for a translated `DELETE` and its commit | Before the fix of bug 420 | After |
|---|---|---|
| 100 of 1,000 rows with 1,600 columns, just after the start | 28.2, 24.4, 25.8 | 6.6, 7.3, 4.1 |
| One of 3 million narrow rows, integer key | 0.85, 0.51, 0.80 | 1.10, 0.75, 0.51 |
| The same, text key | 0.45, 0.74, 0.64 | 0.52, 0.46, 0.66 |

**Tests.** `CompactionIsolationTest.repeatableReadUpdatesRowsThatARewriteHasMoved`, and
`repeatableReadUpdatesRowsThatWereMergedWithNewerOnes`, which fails without the translation. `AddressTranslationTest`
covers real conflicts before and after the merge, duplicates, labels, splits and altered tables.
