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
