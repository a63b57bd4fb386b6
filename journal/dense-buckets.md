# Buckets that keep integer keys dense: estimated, not built

## Problem

Hashing dense keys into B buckets leaves gaps of B on average. A stored key then takes about log2(B) + 1.4 bits
more, and a bucket's join table needs a directory where an array would do.

With `bucket = (k + mix(k / B)) mod B`, a bucket's keys are dense in `k / B`. The earlier estimate was 1.3 times
less CPU and 15% fewer disk bytes. The price is a second hash version, and a migration that moves every row of
every keyed table to another worker while loads, deletions and resizing go on. The threshold for building it was
1.1 times in CPU time or in disk bytes.

## Disk bytes

Bits a row from the real `ChunkEncoder`, for one bucket of generated keys at scale factor 30: now, and for `k / B`.
The first figures equal those of the stored tables, where those were compared.

| Key of | 1,920 buckets | 320 | 64 | 32 |
|---|---|---|---|---|
| `sales` | 1.86, 0.52 | 1.58, 0.52 | 1.35, 0.52 | 1.24, 0.52 |
| `baskets` | 12.43, 0.01 | 9.99, 0.01 | 7.52, 0.01 | 6.50, 0.01 |
| `returns` | 13.60, 4.14 | 11.23, 4.04 | 9.23, 4.03 | 8.37, 4.03 |
| `lots` | 15.44, 4.42 | 12.51, 4.10 | 10.11, 4.03 | 9.24, 4.02 |
| `store_prices`, three columns | 12.70, 1.38 | 10.13, 0.27 | 8.51, 0.27 | 8.05, 0.22 |

These savings were extrapolated to the rows and bytes that each of the 12 queries read on `siltmark-240`:

| Keys made dense | All bytes | Geometric mean | Best query |
|---|---|---|---|
| Single integers | 1.09 times fewer | 1.10 | q06, 1.23 |
| Composite ones too | 1.13 | 1.13 | The same |

With 32 or 64 buckets the gain is about half as large. The formula does not cover composite keys. A sum of
permuted remainders would, but a scan would then compute a hash for every row to restore its key.

## CPU time

This is a bound from a profile, not a measurement of a prototype. On `siltmark-240` the whole join package had 10.7%
of the samples, with its arrays, selections and runtime filters, which would not change. The codec of remote lookups'
keys had about 1.5%. Halving both gives 1.06 times, before the cost of restoring keys in scans.

On `unthrottled-8`, joins had 31% of the samples of `workload/reports`. Their builds and the cache misses of their
lookups can be reduced without a new hash function: see [compact-tables.md](compact-tables.md).

## Choice

Not built. The CPU gain is below the threshold, and the disk gain is on it. But with the cache off the queries
took 2.70 s against 1.19 s of disk time, so those bytes would not yet shorten a wait. Reconsider it once queries
are bound by their disks on clusters with a thousand buckets or more.
