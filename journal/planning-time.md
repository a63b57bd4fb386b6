# Planning time of large join graphs

## Problem

On `siltmark-240`, planning took 0.15 s for q02, 0.32 s for q07 and 0.18 s for q11. For q07 the search priced 42,600
candidates of 3,900 pairs of sets, in two graphs. Pricing the joins was only 15% of a profile of the 12 queries; statistics
of the same keys, computed again for each pair, were over 25%.

## Changes

Megabytes allocated for one plan, with parsing and binding, on the synthetic statistics for 240 workers. The machine was
loaded, so allocation was the only stable measure.

| After | q02 | q07 | q11 |
|---|---|---|---|
| No change | 53 | 257 | 147 |
| Distinct counts and frequent keys once for each graph, later join keys once for each set | 41 | 144 | 98 |
| No set with over four times the rows of the greedy order's largest set | 31 | 96 | 78 |
| No exchange of probe rows for a negligible build side; sample keys counted without boxing | 22 | 66 | 55 |

The least CPU time of 25 profiled runs fell from 50, 181 and 127 ms to 32, 63 and 73 ms. The plans of `queries`, `reports`
and `analyst` stayed the same in both layouts (142 plans). Both pruning rules are heuristics.

## Not built

- A bound by cost: a later runtime filter reduces earlier stages, so a set's time is no lower bound.
- Sharing sets between logical forms. q11 still searches six graphs of seven to nine inputs.
