# Checking the prices of exchanges after the kernels changed

## Problem

The CPU prices predate the new kernels and the remote lookups. The guess was that overpriced messages cost q02 and q07 better plans.

## Method

40 workers with `siltmark-240`'s data and rates each, at scale factor 5, with the cache on. They had 8 cores of a machine with a load of 50 to 70,
so the bytes are exact and the times are noisy. Each query's plan alternated with up to eight others, two or three times: with remote lookups,
replication, bushy joins, partition reuse or eager aggregation denied or forced. That covered nine queries in each layout.
**Nothing ran on 240 workers.** Their plans are from the planner's synthetic catalog.

## What was wrong

| Error | Correction | Effect in the random layout |
|---|---|---|
| A key seemed unique once a filter left fewer rows than the key has values. The lookup then fell back to whole rows, without a runtime filter, and lost its partitioning. | The key's values must cover its table's rows, together with the columns that the filter sets to one value. | q04: 2.06 and 2.23 s with 302 MB before; 0.66 s (worst 0.71) with 83 MB after. q03: 23.5 MB, then 6.5. |
| A broadcast was priced at one message from each worker to each other, although a relay merges their blocks. | Two messages for each edge, and a sixth of one for each block. That is from the code, and was not measured. | On 240 workers q03 sends a filter of 60,000 keys, and no longer repartitions 24M baskets. |

The first error needs a predicted time close to that of the repartition, so q04 had the bad plan in only some runs.

## What was right

The guess was wrong: q02 and q07 already look up both large tables on 240 workers. Elsewhere no other plan was over 10% faster in the median, except for keyed q07.
It repartitioned once, and took 1.67 and 1.76 s, against 1.42 and 1.65 s with two lookups.

| Operator | Measured ns a row | Priced |
|---|---|---|
| Repartition of five columns, without its sockets | 14 | about 43 |
| Remote lookup with its join | 50 | about 100 |
| Join with an array table | 1.5 | about 9 |

All are too high, and the coordinator's measured factor corrects their common part. `CpuCosts` was left unchanged, since the errors changed no choice
that was tested. Plans that the links limit took 1.2 to 1.5 times their prediction. The machine's load may have caused that, so it was not corrected.

## What failed

A small repartition shares its messages in two hops, which the model ignores.

- Crediting that only to runtime filters made a large filtered exchange cheaper than a small one. `analyst/a11` then repartitioned an estimated 151M rows in place of 1.3M.
- Crediting it to every exchange replaced two gathers at the end of q11 by repartitions. That needs a measurement on 240 workers, so it was not kept.
