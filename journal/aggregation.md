# Hash aggregation

**Problem.** Most Siltmark queries put 305M rows through a partial aggregate, and q12 has tens of
millions of groups. Workers have 48 MB, so the final aggregate must also spill.

Figures are thread CPU time on a 32-core EPYC (1 MB of L2 a core) that other work kept busy. The
same code varied by up to 1.7x between runs, so only large differences mean anything.

## The table

Keys are packed by their domains, and the packed key is an array index or the tag of an 8-byte slot.
States are one primitive array per call. `count(*)` and two sums over 8M uniformly random keys, in
nanoseconds a row, as first written:

| Case | ns |
|---|---|
| 1,000 groups, 12-bit key, direct array | 3.8 to 4.3 |
| 1,000 groups, 30-bit key, hashed | 4.8 to 7.3 |
| 1,000 groups, 60-bit key, hashed and verified | 6.5 to 10.1 |
| 1,643 groups, dictionary string key | 20 to 30 |
| 100,000 groups | 16 to 32 |
| 800,000 groups | 97 to 98 |
| 25M possible keys, partial step (bypassed) | 9 to 10 |

## Wrong guess: overlapped cache misses are cheap

The lookup loop has no branch on a loaded value, so we expected its misses to overlap and cost a few
nanoseconds each. A loop of nothing but independent random reads showed otherwise:

| Table | 8 kB | 1 MB | 16 MB | 128 MB |
|---|---|---|---|---|
| Reads only | 0.7 | 1.4 | 17 | 18 |
| Reads, then a second loop that selects misses | 1.6 | 2.2 | 16 | 27 |
| Both in one loop | 1.8 | 2.9 | 24 | 28 |

Huge pages did not help. So the cost of a large table is its cache lines per row. Two changes
followed: misses are selected in a second loop, and a sum writes its "has a value" flag only when the
sum is 0, which saves one line per sum. They were measured only together, alternating with the old
code three times: 121, 128 and 100 ns before and 111, 84 and 92 ns after at 800,000 groups. Two earlier
pairs gave 97 and 98 before and 147 and 91 after, so the gain is likely but not proven. At 100,000
groups and below, the difference was within the noise.

Not built: partitioning rows into cache-sized tables before a large final aggregate. It is the
remaining gap. At scale factor 3, slot reads and sums were the two hottest methods of q12.

## Spilling rows, not states

A full final aggregate stops admitting groups and spills the input rows of all others. The
alternative, spilling states, needs a serialized form and a merge for every function. Spilled rows
are usually partial results already, so they are about as small. Percentiles, `mode` and
`string_agg`, whose states grow without bound, use the external sort.

## What profiles of whole queries found

| Query (scale factor 3, 8 workers) | Cause | Change | Effect |
|---|---|---|---|
| TPC-H q01 | A product of three `numeric(15,2)` exceeds 38 digits, so it ran as `BigDecimal` | The optimizer narrows such arithmetic to longs when the domains prove that it fits | From 3.5x DuckDB's time to 1.2x |
| `stddev_samp` and `corr` on 30M rows | One state object allocated per row | States in primitive arrays | From 5.6 s of query CPU time to 3.8 s of process CPU time; DuckDB took 1.1 s and 1.4 s |

The first attempt at narrowing changed nothing: it looked for casts to `numeric`, but the operands of
such a product keep their own types.

## Partitioning a large final aggregate

The gap above was closed without a second kind of table. Three designs were considered; only the last was built.

| Design | Why not, or why |
|---|---|
| A whole aggregate for each partition | About 270 kB of fixed arrays for each of 64, on workers with 48 MB, and each would spill on its own. |
| One slot array, with the input ordered by its hash's top bits | New keys then arrive one region at a time and overfill it before the table grows. It needs an estimate of the distinct keys first. |
| **One set of states, a slot table for each partition, and buffers that reorder the input** | Groups that are created together get adjacent numbers, so states cluster by partition too. Each slot table grows alone, in the cache. Spilling is unchanged, and the buffers are dropped when memory is short. |

One thread, `count(*)` and two sums over 4M or 8M rows with 34-bit random keys, in nanoseconds a row. The
old and new code ran alternately three times. The host's speed varied twofold between runs.

| Groups | Before | After | What differs |
|---|---|---|---|
| 1,000 | 10.2, 10.3, 6.5 | 11.4, 12.7, 12.3 | A repeat gave 10.6 and 10.2 before, 8.1 and 7.5 after: no change that we can resolve. |
| 1,000, half of the sums 0 | 18.7, 18.3, 14.2 | 12.3, 13.2, 13.9 | The sum's state |
| 40,000 | 19.8, 22.7, 12.1 | 20.7, 22.1, 22.1 | Nothing |
| 100,000 | 26, 60, 16 | 38, 43, 40 | Partitioning, which started at 65,536 groups in this trial |
| 800,000 | 119, 118, 59 | 48, 54, 54 | Partitioning |
| 6M possible keys, most seen once | 456, 428, 382 | 104, 145, 103 | Partitioning |

Wrong guess: that partitioning pays as soon as the table leaves the second-level cache. Packing, scattering
and unpacking cost about 20 ns a row, so it loses at 100,000 groups. At 300,000 it gave 52 and 48 ns against
70 and 76. It now starts at 131,072.

Siltmark's q12 at scale factor 3 still spent 14 to 16% of its CPU time in two sums. We guessed that the
131,072 groups from before the partitioning, which are scattered, were the cause. Starting at 32,768 groups
when nearly all keys were new changed nothing (13.8% against 14.6% on the missing load), and was dropped. The
loop was too long for its misses to overlap. A first loop that only loads the states brought the sums to 9%.

## A branch on a zero sum

Writing the "has a value" flag only when the sum is 0, introduced above to save a cache line, is a branch on
the data. In Siltmark's q01 the groups without a promotion have no discount, so it mispredicted, and the two
sums took 10% of the query's CPU time. The state is now twice the sum with the flag in its low bit: one
word and no branch. In the next profile the sums took 4.7%.

## Fewer states

TPC-H q01 has eight calls, which were eleven states: each `avg` had its own sum and count. The optimizer now
expands averages, turns a count of a column without NULLs into `count(*)`, and merges equal calls, which
leaves six. This was not timed alone; sums and counts had been 34% of that query's profile.

## Still slow

A 38-digit key is a byte string, so it is hashed, verified and exchanged as one: 14 CPU-seconds for 30M rows,
where DuckDB, with 128-bit integers, needs 1.7. Faster arithmetic and copying took it only from 16. The
next step is to give such a field two words in `RowLayout`.

Large inputs now take another path first: see [radix-partitions.md](radix-partitions.md).
