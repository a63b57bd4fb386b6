# Rewrites that compete by cost

## Problem

The search chose well within one join graph, but analysts' queries hide the costly step outside it: in a
subquery, a union, a window, or the right side of an outer join. The kinds below came from the plans of
`workload/analyst`, `workload/freight` and TPC-DS, and of 44 more model-written queries that were not kept.

## Options

| Option | Verdict |
|---|---|
| Copy outer filters into a `LATERAL` domain in the binder | Not built. It helps only `LATERAL`, and not a joined `GROUP BY`. |
| Runtime filters alone | They already pass aggregates, windows and unions, but the estimates above them do not shrink, and they need the small side to build. |
| Always rewrite | A reducer or a second run of a join reads a table twice, and disks limit many queries. |
| Search each rewritten plan as a whole | Chosen. Each rewrite gets the best form so far, so there are at most seven searches. A form is kept, because corrections and committed outputs are keyed by its nodes. |

Planning all 103 TPC-DS statements takes 2.2 s when warm, and the slowest 0.15 s. A generated query whose plan had
been multiplied by forced rewrites took over 8 s, mostly because each computed column was looked up in every scan's
sample. That lookup is now indexed, and plans of over 1,000 operators are not rewritten.

## What each gains alone

60 workers on 8 cores, a quarter of `siltmark-240`'s data and rates. Seconds of one run each.

| Optimization | Query | On | Off |
|---|---|---|---|
| `cte_inlining` | A CTE of sales, baskets and products, used twice with different filters | 1.84 | 3.26 |
| `eager_aggregation` | Baskets for which no earlier one of the same customer exists | 0.73 | 3.83 |
| | `customers LEFT JOIN baskets LEFT JOIN sales`, grouped | 2.05 | 2.90 |
| with `replication` | `products LEFT JOIN sales`, grouped | 1.32 | 2.98 |
| `semi_join_reduction` | n05 | 0.54 | 0.69 |
| `replication` | `products LEFT JOIN sales`, with a sum over columns of both | 1.85 | 1.85 |

Two guesses were wrong. n05 took over 45 s before, but with the other changes it is fast without the reduction too. And the
outer join as a union has no measured gain: the model chooses it at 240 workers, where it was not run. The second run of a
top-N join was not measured alone either; on 15 workers it took f03 from 895 MB sent to 467 MB.

These changes have no switch. Figures are from 15 workers with the same data each, before and after, with other engine
changes in between.

| Change | Query | Before | After |
|---|---|---|---|
| Windows on the distribution key run per bucket | a23 | 93 MB spilled | none |
| | f07 | 266 MB spilled | none |
| NULL join keys are dropped below a window | a13 | 10.5 MB spilled, busiest disk 13 s | none |
| Unmatched rows of an outer join stay local even if none is expected (60 workers) | Four chained `LEFT JOIN`s of `freight` | over 30 s | 17.6 s |

## What failed

- Forcing the union on any `LEFT JOIN` made five generated queries time out, and some fill the disk. A join graph is written
  back as cross joins below one filter, and the union cut that filter off. The unforced rule needs a small left side, so
  it never did that.
- Leaving a build side in place around hot keys made q06 and q09 repartition to all 240 workers for a predicted 2%.
  It is now offered only for large build sides.
- Inlining some CTEs and not others would let one identifier have different columns in two forms. All are inlined, or none.

## Checking exactness

`trivet.forced_optimizations` applies the rewrites, and a revision at every poll and boundary, to tables of any size.
Two shapes of `SqlFileTest` and two fifths of the differential tester's queries use it.
