# Approximate distinct counts

## Problem

`count(DISTINCT x)` moves and stores every distinct value. Analysts accept an error of a percent, but not an answer that
changes with the plan: the result cache, materialized views and restarts all assume that two plans of a query agree.

## Options

Only the last was built and measured.

| Option | Assessment |
|---|---|
| DataSketches' HLL, which the statistics use | Its default estimator depends on the order of updates and merges. It hashes each value again, and each partial state is deserialized into an object. |
| A rewrite into `count(DISTINCT coupon(x))`, with an estimator of the coupon count | Deterministic, and it spills by itself. But a group keeps tens of thousands of rows, and windows have no `DISTINCT`. |
| hash4j's UltraLogLog | It takes the 64-bit hash that `KeyHasher` computes for a whole batch, its state is a byte array, and its estimate is a function of the set of hashes. It has no sparse form, but defines 32-bit tokens for one. |

A group is a set of up to 512 tokens, and beyond that 4,096 registers. The switch depends only on the number of distinct tokens, so the form
does not depend on the plan either. The library's analysis gives a standard error of 0.782 / 64 = 1.2%. `DistinctSketchTest` checks, in
300 trials each on five arithmetic progressions, that it is below 1.35% with a bias below 0.3%.

## Speed

40 million rows on three unthrottled workers of 512 MB that share six cores, with the result cache off. The two queries alternated, with three runs each
after a warm-up. The machine was overloaded by other jobs, so only the ratios are meaningful.

| Query | Exact, s | Approximate, s | Error |
|---|---|---|---|
| 10,000,019 distinct `bigint` values | 0.55, 0.69, 0.65 | 0.26, 0.25, 0.24 | -1.6% |
| 10,000,019 distinct strings | 1.41, 1.28, 1.27 | 0.44, 0.49, 0.38 | -0.3% |
| 1,000 groups of 40,000 values | 0.77, 0.69, 0.58 | 0.52, 0.39, 0.43 | -0.03% in total |
| 2,000,000 groups of 20 values | 0.78, 0.72, 0.69 | 0.98, 0.91, 0.96 | 0 in total |

With many small groups the sketch is slower: it has an object for each group, and saves no values.

## What failed

The first version charged each sketch at its current size. A final aggregate spills only the rows of groups that are not in its table, so
a table that had filled with small sketches then grew past the pool. On workers of 48 MB, 40 million values in 60,000, 400,000 or
5,000,000 groups failed with 53200, although the exact count succeeded with 60,000 groups.

A final aggregate now admits a group only if it can reserve the full 4 KB, and an empty table takes 64 rows before it must reserve. The three
queries then took 6.0, 9.5 and 11.9 s, one run each; the exact count with 60,000 groups took 2.8 s. The price is an earlier spill for groups that stay small.
A partial aggregate needs no reservation, because it can flush its groups.
