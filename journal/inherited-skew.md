# Skew that a join or a rewrite hides

## Problem

On 24 workers of `siltmark-240`'s size at scale factor 3, with the buffer cache on, f08 and f20 of `freight` took 57 and
60 s. The other queries took 3 to 15 s, except the first, which ran on cold JVMs. Both have a window over a hot key.

- f20 repartitioned by `accounts.account_name`, which is even in its table. The frequent `bookings.account_code` makes
  one name hot in the join.
- f08's filters for its hot and other partitions were estimated at 90% and 10% of the rows, the reverse of the truth.
  Its scan was also stored, and then competed with the sort for memory.

## Design

A column's origin records the share of its table's most referenced row. An aggregate limits that share by the
combinations of its other keys. Window totals over such a key become a join with an aggregate. A `CASE` without `ELSE`
has the NULL fraction that its conditions leave, and hot partitions of a plain scan are filtered by a second scan.

| | Seconds | Disk MB | Busiest CPU over the mean |
|---|---|---|---|
| f20 before, after | 59.8, 19.1 | 178, 18 | 3.09, 1.16 |
| f08 before, after | 57.1, 41.2 | 733, 392 | 1.84, 1.41 |

These are single runs on 4 cores of a loaded machine, and the second build had other changes too. Their warm-up runs took
24.5 and 68.7 s.

## What remains

f08 still spills. Its NULL key, 6% of the rows, is below the threshold for 24 lanes. The window over the ends of ranges is
estimated at 37% of the hot rows, so the joins after it are planned with too little memory. Other queries send up to
1.2 GB, because remote lookups need packed keys and payloads, and these strings were loaded without patterns.
