# Deleting and updating rows

**Problem.** Withdrawing one load or expiring one day meant copying the table twice.

## Where deleted rows are recorded

| Option | Verdict |
|---|---|
| Rewrite the sections | Not built: the cost follows the table, not the rows. |
| Bitmaps in the catalog | Not built: 1% of 305 million rows takes 4.6 MB, which every plan would carry. |
| Predicates in the catalog | Not built: no joins, and no row-level conflicts. |
| A stored row id, and an anti-join | Not built: it never conflicts with compaction, but every merged row pays for the id, and every scanned row for a probe. |
| Bitmap words as the rows of an ordinary load | Chosen. Copies, checksums, repair, moves and splits needed no new code. |

A deletion load is hashed by a key that is chosen to fall in the marked section's bucket. `UPDATE` runs its
query once, since a second run could choose other rows. The new rows carry the old rows' addresses in
trailing columns, from which a second query derives the deletion load. Two transactions conflict if a join
of their deletion loads finds a common bit.

## Measurements

8 cores, a quarter of real-node-2's data and rates, cache off. One run of each, not three.

| Statement on `sales` (305 million rows, 2.38 GB) | Rows | Seconds | Bytes stored |
|---|---|---|---|
| Delete 30 days | 8,389,464 | 2.2 | 3,452 |
| Delete a scattered 1% | 3,017,530 | 3.9 | 4,576,644 |
| Update a scattered 0.1%, which reads every column | 300,596 | 18.8 | 4,455,354 |

With nothing deleted, the 12 queries' geometric mean was 7.27 s before and 7.28 s after; the second build had
other changes too. With the scattered 1% deleted, each query run just after the same one without deletions:

| | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 | q11 | q12 | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Ratio | 0.92 | 1.06 | 1.08 | 1.10 | 1.06 | 1.12 | 0.99 | 1.05 | 1.04 | 1.16 | 1.03 | 1.06 | 1.05 |

A second pass of q01 to q10 gave 1.02 to 1.17, with q03 at 1.16 and q10 at 1.17. q10 loses 0.25 s,
probably in the seeks to each bucket's words.

## Compaction

A merge changes addresses. Translating them would need the sort's permutation, so the merge yields instead:
a running deletion load makes the catalog reject it. New statements pause for a young compaction, so that it
is not starved. The price is that a long transaction delays its table's merges, and that constant changes to
a large load keep restarting its rewrite.

## What failed

- Each section read its words with a scan of its own. One statement marks rows in every small load, so reads
  grew with the product of both kinds of load. In the fault check on `small-5`, on an overloaded host, merges
  outlasted the pause and were rejected, one table reached 311 loads, and queries timed out at 60 s. Small
  deletion sections are now read once for each scan or compaction, and the pause grows twice as fast. The same
  seed (300, 12 faults) then had at most 37 loads a table in two samples, and no timeout, but it ran on a quiet
  host, so the gain of the change alone is unknown. That run had two `AVAILABILITY` violations: during
  `CUT_ONE_CONNECTION`, the truncating client's `INSERT ... SELECT` could not store two copies.
  Writers that cannot reach each other now restart the statement (af889c4a), and the seed has no violation; its
  schedule has changed with the list of faults, though.
- `TRUNCATE` reset the table's count of alterations, so a load from before an `ALTER TABLE` could commit with
  the old columns.
- The shared read of a small deletion section returned the words of skipped row groups too, so a range scan of a
  section with several row groups failed with an index out of bounds.
- Rows named their label by the catalog version of its commit, which is provisional within the transaction. An
  `UPDATE` of its own rows stored that, and `withdraw_load` then left 3 of 10 rows. They now store the id of the
  label's first load.
- `ADD b; UPDATE SET b = a; DROP a` in one transaction lost `a` of a concurrent load. `DROP COLUMN` now conflicts
  as `DROP TABLE` does.
- Under `REPEATABLE READ`, a compaction between the snapshot and the first change failed the statement. A
  transaction that has run no query now takes its snapshot again. One that has can still fail.
