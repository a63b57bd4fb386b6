# Windows on workers with little memory

## Problem

Two freight queries that the planner had not seen took 58.7 s (f08) and over 90 s (f20). Sixteen more were then written to
find their kinds. Six of those exceeded 45 s, and four of the six had a window. All figures are single runs on 60 workers
of 48 MB on 8 cores, a quarter of `siltmark-240`.

## Causes

| Cause | Change |
|---|---|
| The split of hot partitions stored the whole input, and estimated the hot part at 90% where it was 15%. | A scan is repeated, and a rewrite tells the estimator what its filters keep. |
| A hot account code makes the account's name hot, and no statistic says which name. | Fractions pass through lookups and aggregates without their value. The plan then counts the partitions. |
| A sort reserved about three times its unpacked rows. One byte more wrote and read all of them twice. | Its buffer is a sixteenth of the memory, and runs stay in memory. |
| Runs, spilled groups and stored outputs held strings as bytes, but were priced as packed. | They are packed by their domains. |
| A repartitioned union, and the output of a join with a hot build key, were priced as even. | Both carry the hot key's share. |

## What each step gained

The steps were measured together with other engine changes; the second column includes pattern-packed strings.

| Query | The split's estimates | Also a small sort buffer | Also packed runs |
|---|---|---|---|
| f08 | over 45 | 9.6 | 14.6 |
| f20 | 29.0 | 14.4 | 21.1 |
| `row_number` by manifest | over 45 | over 40 | 7.8 |
| A total by manifest | over 45 | 24.8 | 9.0 |
| The latest shipment and the count of each address | over 45 | over 40 | 16.0 |

In the last column f08 and f20 ran on colder JVMs, and f20 got the plan with the hot build key.

With all changes, at `c0c04439` on warm JVMs, f08 took 10.8 s and f20 16.9 s. The added queries are in `workload/freight/stress`.

## Wrong guesses

- Skew looked like the only cause. With it removed f08 still exceeded 45 s: evenly spread windows spilled too.
- Partitioning both levels of a distinct count by the outer keys saves an exchange, but under `CUBE` it sent the grand total's
  rows to one worker. It is offered only for keys with statistics.
- For TPC-DS, `partition_reuse` was suspected of slow small joins. Without it the geometric mean was 0.137 s against 0.144 s,
  on warmer JVMs, so there is no clear gain.
- One scan for the 15 scalar subqueries of TPC-DS q09 took 0.85 s against 0.62 s without throttles, because a filtered call
  costs several plain ones. That is now priced.

## TPC-DS q49

At scale factor 3 DuckDB ranked an item 8th and Trivet 7th. DuckDB divides decimals as doubles, and amounts with cents do not
convert exactly, so two equal ratios differed. With both operands multiplied by 100 the answers are equal.
