# Sharing a partitioning, and joining build sides first

## Problem

q02 has four large join keys, and a textbook plan repartitions `sales` for each of its eight joins. Two
choices of order avoid some of that: a join can use the partitioning that its input already has, and two
build sides on the same key can be joined to each other, so that the probe input meets one table.

## What each gains alone

`trivet benchmark shapes --variants no_partition_reuse,no_bushy_joins --cutoff 2.5` on `dense-40`, keyed,
scale factor 30, at `6cf494d`, on 4 machines with 8 vCPUs over a tunneled network. Median (worst) seconds
of three alternating runs.

| | q01 | q02 | q05 | q07 | q12 | Geometric mean |
|---|---|---|---|---|---|---|
| Default | 1.89 (1.90) | 5.46 (5.60) | 2.33 (2.41) | 5.88 (5.99) | 5.11 (5.16) | 1 |
| No reuse of a partitioning | 4.53 (4.56) | over 13.85 | 2.98 (3.88) | 7.07 (7.16) | 6.68 (6.68) | at least 1.65 |
| No join as a build side | 2.07 (2.37) | 7.65 (7.97) | 2.62 (2.68) | 6.18 (6.35) | 4.89 (5.38) | 1.12 |

Reuse includes the tables' own distribution keys, and so the joins that run a bucket at a time.

## Subsets of keys

Each join, aggregate and window passes its keys down the plan, and each exchange below may use the part that it has in
common with them. The cost model prices the most frequent value. A subset with a computed key is refused, since no
statistic bounds its skew.

On 24 workers at scale factor 3, keyed, one warm run each: d17 sends 73 MB in place of 84, and d19 3.7 in place of 7.4. d07
sends 43.5 in place of 40.7: with the disks priced as the limit, the search moved `inventory` to the window's partitioning.
CPU times on that loaded machine were within the noise. d03 needs a remote lookup to keep its table's distribution.

## Wrong guesses

- A further phase was priced at 3 ms. On `flash-40`, where CPU limits every plan, the search then split
  selective joins into three to five segments that it called as fast as one pipeline or faster. They took
  0.25 s against 0.19 s, and 1.15 s against 0.99 s (one warm run each). A phase now costs 10 ms.
- The first regret pass had one run of each plan and no warmup, and showed regrets of up to 2.1x on
  `flash-40`. The default always ran first, and so paid for compiling the operators that its query was the
  first to use. Warm, the 2.1x was the 1.3x above, and q03's 1.45x became a win.
