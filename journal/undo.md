# Reading the past without keeping merged files

## Problem

`DROP TABLE`, `TRUNCATE`, `DELETE` and `UPDATE` were final. A day of undo must not multiply the space of a table
that gets a load every 30 s, whose rows compaction rewrites several times in that day.

## Options

Only the last was built. The others were rejected by reasoning, and their figures are estimates.

| Option | Cost |
|---|---|
| Keep a catalog version for each commit, and lease it | 2,880 load lists and statistics a day for each table. Merges of 8 loads rewrite a day's rows about 4 times, and each copy would stay. |
| Do not merge loads within the retention time | 2,880 loads in each scan |
| Give each file an interval of validity | A merge of a rewritten load with another has no single interval: an old time would read some rows twice. |
| Filter rows by their origin, and retain only files with removed rows | One more column in a scan of the past |

Merged loads already stored each row's origin. Merged deletion loads now do too. So the catalog needs only a time for
each committed load id. A source that a merge has stripped of deleted rows is retained, and read through its *inverted*
bitmap. Its live rows come from the merged load, so compaction needs no new rule.

## Results

- Two simulated days of a load every 30 s retain no file, and 46 to 48 KB of the catalog (`HistoryReleaserTest`).
- 6 million rows in 10 loads, merged into 3, retain 0 bytes. On three workers of 48 MB that share three cores, an aggregate
  of three columns takes 0.34, 0.33, 0.23 and 0.25 s. As of the fifth load it takes 0.25, 0.21, 0.20 and 0.17 s for half the rows:
  no page is skipped by origin.

## What the first design missed

- **Leases.** A snapshot leased every file of its catalog state. With retained files among them, a large `INSERT` would have
  prevented the release that it waited for. A lease now covers only live loads, and a read of the past takes its own.
- **Repeatability.** A commit that is in flight can have a time before the one that a query asks for. Such a query first commits an
  empty entry and then reads the latest catalog. That also makes it independent of `REPEATABLE READ`.
- **Splits.** Queries plan by the lowest bucket count of any load. Retained loads are never split, so they would have
  delayed the effect of a split by a day. They count only in queries that read them.
- **Fast loads.** A round every few seconds is too late for a small or nearly full disk. `SpaceGuard` holds the writes and asks
  the leader. `RetentionTest` loads and drops 12 tables on disks that hold 5.5, with a round every 3 s.
  Early release was [deleted later](retained-space.md), and `SpaceGuard` with it.

## Remaining costs

A rewrite at 10% of deleted rows retains the whole source, ten times the deleted bytes. Moves for balance and
optional merges count retained files as used space. `AppendLog` selects rows by origin too, through a plan predicate and with its own list of commits.
