# Revising a running plan

Measured with `trivet benchmark adaptation misestimate`, which multiplies one join's estimate by 0.01 or
100. Unless stated, figures are single runs on `small-5` at scale factor 1. "Separate machines" are five with 8
vCPUs over a tunneled network, on `siltmark-240` at scale factor 30.

## Problem

The design asks for a new plan at each boundary. But nearly every Siltmark plan is one fragment, so a
boundary comes too late or never. Only an oversized broadcast restarted a query. With a wrong estimate,
q02 took up to 16.3 s against 3.5 s.

## Options

| Option | Verdict |
|---|---|
| Store every doubtful build side, and plan again after it | Rejected on paper: it costs each right plan a barrier and its runtime filters, and sees nothing in the probe pipeline. |
| Limits on the workers, as for broadcasts | Sees only underestimates, and only after the rows exist. Kept as the memory guard. |
| Poll counters, and extrapolate by scan progress | Chosen. It sees both directions after about 2% of a scan. A boundary is the special case with exact counts. |

To decide, the running plan needs a price under the corrected estimates. The search cannot give one,
because it prunes a plan that has become bad.

## What each step gained

| q02, estimate of | Plan kept | Work vectors scaled | Steps repriced, excess blamed on the keys | Also 10% threshold, fan-out ignored for shares |
|---|---|---|---|---|
| sales, baskets × 0.01 | 12.00 | 11.97 | 11.62 | 3.89 |
| sales, products × 0.01 | 16.26 | 15.59 | 3.86 | 3.87 |
| sales, lots × 0.01 | 3.52 | 35.62 | 3.54 | 3.54 |
| sales, store_prices × 0.01 | 10.60 | 7.46 | 5.17 | 5.29 |
| baskets, customers × 0.01 | 11.08 | 11.14 | 3.78 | 3.82 |
| sales, baskets × 100 | 6.19 | 6.11 | 6.03 | 4.84 |

The informed plan took 3.5 s. In the last version the worst of 67 changed plans of nine queries cost 1.48 times.

## Wrong guesses

- **Scaling the plan's total work vector** hid serial phases and spills behind the disk time, so it almost
  never switched. `PlanRepricer` now repeats the plan's steps through the search's own cost functions.
- **Correcting only the observed set of tables** made things ten times worse once (35.62 s above). The
  likely cause: the new plan joined the same two tables in another order, and believed the wrong estimate
  again. An excess now goes to the inputs of the last join's keys.
- **A shortfall cannot be blamed the same way**, since a wrong guess creates an underestimate. It goes to the
  largest predicted fan-out, down to what a foreign key would give. On the separate machines q04 with sales,
  products × 100 went from 2.38 to 1.67 times the informed plan.
- **A 20% threshold** kept a plan that was predicted at 4.24 s against 3.42 s and took 11.6 s. The model
  underprices a plan that spills unexpectedly, so the threshold is 10%.
- **Elapsed time as the measure of progress** declared every plan finished on the separate machines, which are
  up to three times slower than predicted. Progress is now the smaller of elapsed time and scanned fraction.
- **Re-planning cannot see what the model cannot.** Two plans of q09 that the model called about equal took
  2.8 s and 7.9 s on the separate machines: one of them filters the sales scan by co-located build keys. Pricing that filter
  (`ColocatedFilter`) took its two cases from 2.73 and 2.80 times to 0.91 and 1.00.
- An aborted attempt left its read-ahead, up to 6 MB a worker, queued on the disks. Closing a scan now cancels
  it. This was found by reading the code, and was not measured alone.

## What remains

Overestimates. The misled plan is cautious, not broken, and its error shows only in the last join or not
at all. By then a restart repeats the builds. Keeping finished hash tables across a revision is the next
step.

## Checking exactness

Small test data never repays a revision. So the SQL-file, differential, seeded-fault and leak tests also ran
on a temporary build that polls every 4 ms, switches plans at every poll, sends random workers to their
replicas and treats every sampled key as hot. They passed with 6,616 revisions, 331 of them keeping committed
outputs, and 3,350 switches to replicas. In the recovery tests, the assertions on attempt counts failed, as they must,
and one query ran out of retries, which showed that revisions were counted as node failures. That is fixed.

## Corrections that multiplied

Each correction was a factor on a set of tables, and a set got the product of all its subsets' factors. With correlated
filters every new order showed the same error again, and one query reached 3 × 10^19 rows. A set now takes only its maximal
corrected subsets, and of overlapping ones only the largest error in each direction. The share of an excess that goes to the
last join's keys ends at the rows that were counted.

## Overestimates

A join by a unique key cannot exceed its other side, and that bound is applied after `row_count_factors`. So part of the gain
below is that the injected fan-out is no longer believed; the factor still misleads joins that filter, and those without a
unique key. Single runs of q01, q04 and q05:

| | Workers | Changed plans | Median | Worst | q01, sales and products × 100 |
|---|---|---|---|---|---|
| Without the bound | 15 | 18 | 1.15 | 1.64 | 1.64 |
| With it | 60 | 17 | 1.14 | 1.46 | 0.98 |

## Boundaries before doubtful build sides

Polls see nothing of a `HAVING` until its aggregate has ended, and a restart then repeats that aggregate. Such a build side
now ends a fragment if it takes over a second and fits in memory. Streaming inputs get no boundary, for the reasons in the
table of options. Only a plan test covers this; its gain was not measured.
