# TPC-H beside DuckDB

**Problem.** The engine had been tuned on Siltmark's joins only. The goal was that no TPC-H query at scale
factor 10 takes more than three times DuckDB's time, by general techniques.

## Before any tuning

The untuned times are from `589c432`, with eight workers of four lanes on six shared cores, after seven
runs of each query and with a profiler attached. DuckDB ran separately on the same cores. The last column is
the benchmark command at `401edb9` on all 32 cores, so the two ratios compare only roughly.

| Query | Untuned (s) | DuckDB (s) | Ratio | Final ratio |
|---|---|---|---|---|
| q01 | 0.385 | 0.416 | 0.9 | 1.12 |
| q02 | 0.141 | 0.031 | 4.5 | 2.24 |
| q03 | 0.255 | 0.187 | 1.4 | 0.74 |
| q04 | 0.254 | 0.146 | 1.7 | 0.89 |
| q05 | 0.501 | 0.164 | 3.1 | 1.30 |
| q06 | 0.064 | 0.069 | 0.9 | 1.65 |
| q07 | 0.291 | 0.167 | 1.7 | 0.80 |
| q08 | 0.539 | 0.142 | 3.8 | 0.77 |
| q09 | 0.744 | 0.604 | 1.2 | 0.65 |
| q10 | 0.440 | 0.396 | 1.1 | 0.68 |
| q11 | 0.146 | 0.024 | 6.1 | 2.24 |
| q12 | 0.145 | 0.155 | 0.9 | 0.70 |
| q13 | 0.796 | 0.390 | 2.0 | 1.03 |
| q14 | 0.060 | 0.110 | 0.5 | 0.45 |
| q15 | 0.084 | 0.076 | 1.1 | 1.02 |
| q16 | 0.150 | 0.145 | 1.0 | 0.43 |
| q17 | 0.434 | 0.096 | 4.5 | 1.38 |
| q18 | 0.720 | 0.482 | 1.5 | 0.72 |
| q19 | 0.240 | 0.237 | 1.0 | 0.76 |
| q20 | 0.144 | 0.169 | 0.9 | 0.65 |
| q21 | 0.998 | 0.461 | 2.2 | 1.03 |
| q22 | 0.170 | 0.104 | 1.6 | 0.83 |

## What the profiles showed

| Finding | Change | Its own gain |
|---|---|---|
| Decoding and Bloom filter tests led the profiles of q05, q08 and q17 | Faster and selective decoding (`70db765`), and skipping by small filters (`766761f`) | Not timed separately here |
| The 22 queries took 34 s in the first pass, 10.8 s in the next three runs and 7.9 s after that | [Compiler options](jvm-options.md) | 0.149 s to 0.108 s in the geometric mean at scale factor 2; q02 from 0.195 s to 0.083 s |
| q01 kept eleven states | [Shared sums and counts](aggregation.md) | Not timed alone |
| q11 cast every group's sum to `numeric`, and q13 ran `LIKE` on 15M rows | [Kernels](expression-evaluator.md) | Timed there |
| The coordinator fetched the result with one call per lane, after the fragment's replies | A first block of up to 8 kB travels in the reply | One round trip; it was not timed alone |

Wrong guess: that q02 and q11 had a hot spot in planning or messaging. After the decoders, no method of q02
outside the compiler takes more than 7% of the workers' time. It opens 768 small scans and waits for a chain
of exchanges. Caching replicated tables on each worker would remove several links of that chain.

An earlier run on all 32 cores, while other work used them, gave q02 a ratio of 3.12, and the final one 2.24.
DuckDB's own time for it was 31 ms on six cores and 68 ms in the final run, so the margin is thin.

## TPC-DS

It was timed once at scale factor 1 and not tuned; [the figures](earlier-figures.md#tpc-ds-scale-factor-1) name the
causes of the worst ratios. Merging scalar subqueries over one table, and 128-bit `numeric` sums, come next.
