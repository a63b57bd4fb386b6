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

### On 60 small workers

`trivet benchmark deletions` on 8 cores, with a quarter of siltmark-240's workers at scale factor 7.5. The
figures are ratios of the median times with and without the scattered 1% deleted. All answers were verified.

| Code and options | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 | q11 | q12 | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Unchanged, `--warmups 2 --runs 3` | 1.015 | 0.965 | 0.936 | 1.020 | 1.003 | 1.102 | 1.048 | 1.024 | 1.006 | 1.097 | 1.079 | 0.995 | 1.023 |
| Both changes below, the same options | 1.059 | 1.054 | 1.042 | 1.057 | 1.046 | 1.104 | 1.086 | 1.055 | 0.956 | 1.141 | 1.099 | 0.987 | 1.056 |
| Both changes, `--warmups 20 --runs 10` | | | | | | 1.028 | | | | 1.117 | | | |

In the first two rows the intact table always ran first, and later rows include unrelated commits.

Two changes showed no gain together, and were reverted: reading the words of all of a scan's buckets at once
(10580571), and gathering NULL flags without a branch (bcecb225). Neither was timed alone. So the seeks are
probably not what slows q10. It takes 0.63 s instead of 0.56 s, and 4.4 CPU-seconds instead of 3.8. It has not
been profiled. One candidate is that it reads all 2.1 MB of words beside its 23 MB of data, although it needs
one quarter of three years.

| Statement on `sales` (582 MB) | Rows | Seconds | Change in stored bytes |
|---|---|---|---|
| Delete a scattered 1%, on cold workers | 762,769 | 10.1 | +2,131,336 |
| Then delete 30 days | 2,081,366 | 1.0 | +150,696 |
| Withdraw a load that was not merged | 5,080,711 | 1.7 | -39,413,060 |
| Delete the rest of the first year | 23,216,295 | 4.4 | +902,590 |

63 s later, compaction had freed 199 MB of the table.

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
