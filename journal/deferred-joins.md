# Joins after a limited sort

## Problem

d09 returns 300 sales with columns of six other tables. The [top threshold](top-threshold.md) drops probe rows, but every
hash table is still built whole. [Late lookups](late-lookups.md) cannot move an inner join, which may drop a row.

## Design

The inputs of the first sort key are joined first. Their first `3N / pass fraction + 100` rows, with all ties, are stored, and
their keys filter the other tables. If N rows remain, they are the result. Otherwise the query restarts in another form.

- A top filter may emit further rows, which could hide a missing one, so a filter by `rank()` follows it.
- The check must also run on no rows, so it counts a sentinel row.
- Candidates on a build side get no threshold, so they are a fragment of their own.
- A refill with more candidates was not built: a restart needs no new operator.

## Gain

d09 on 24 workers at scale factor 3, keyed, cache on, `trivet.disk_rate_factor = 20`, three alternating runs on a loaded machine:

| | CPU seconds | MB sent |
|---|---|---|
| Disabled | 4.19, 5.20, 4.34 | 14.3, 13.3, 13.7 |
| Allowed | 4.72, 2.76, 2.21 | 13.9, 0.5, 0.5 |

The first run's bytes show that the search did not choose the form then. It does not while it prices the scan of `sales` at
the disks' real rate either, which hides all other work.

## What failed

- **q11 gains nothing.** Its key needs `lots` and `store_prices`, which are both of its exchanges. Predictions for 240 workers:
  7.19 s with late lookups, 7.40 s with `inventory` and `products` deferred, and 12.03 s with `baskets` too, whose condition
  makes a 47-bit timestamp cross both exchanges. So both extents are proposed.
- **Pricing the threshold.** Sample rows of the key's tables, paired at random, predicted the rows that pass after each join.
  That changed the order of none of q11's exchanges, and made the search drop late lookups on slow disks, where they were
  measured to win. It was removed.
