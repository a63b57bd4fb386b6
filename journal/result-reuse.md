# Reusing results while sales arrive

Dashboards repeat 80% of their queries, but sales commit every 30 s, so a stored result is nearly always
stale. Compaction merges those loads within minutes, so the loads that a query read soon no longer exist.

## Finding the new rows

Only the chosen option was built. The others were rejected on reasoning.

| Option | Outcome |
|---|---|
| Key by the set of loads | Every merge discards every state. |
| Lease the merged loads, or delay compaction | Costs disk or scan time, and needs a protocol between coordinators. |
| Follow merges in each coordinator's memory | Materialized views need the answer after a restart. |
| **Log each table's last 1,024 loads in the catalog** | Merged loads already store each row's `ORIGIN_ID`. The log says which load has an append now. |

The key is a digest of the normalized plan. Workers have no session, so the plan already has the time zone,
parameters and `now()` as constants, and no list of settings has to be maintained. An entry names a
watermark for each table. Nothing is invalidated, so three coordinators need no messages. The price is that
each computes a query once for itself.

## Beyond linear joins

The textbook delta covers inner joins. It misses `count(DISTINCT basket_id)`, `EXISTS` on sales, and totals
per basket. The log therefore also has each load's range of its distribution and sort columns. If all new keys
exceed all old ones, any subplan that joins and groups on that key only gains rows (`ChangedKeys`). That adds
q04, q09, d03, d14 and d17, and joins new baskets and new sales in one term instead of two.

## Measurements

`result-reuse.py URL workload/queries/*.sql workload/reports/*.sql`: scale factor 3, keyed, `real-node-2` with
workers of 6 GB, throttles and buffer cache on, all on 3 cores of a busy machine. Each round appends 500 baskets
with their sales, runs each query with the cache off, on, and on again, and compares the rows. Medians of three
rounds, in ms. No figure was taken at full size or on 240 workers.

| Query | Cache off | After an append | Repeated |
|---|---|---|---|
| q01 | 358 | 43 | 4 |
| q02 | 974 | 96 | 5 |
| q03 | 102 | 106 | 7 |
| q04 | 335 | 31 | 4 |
| q05 | 435 | 92 | 5 |
| q07 | 832 | 120 | 7 |
| q08 | 151 | 57 | 5 |
| q09 | 324 | 32 | 4 |
| q10 | 49 | 63 | 6 |
| q11 | 926 | 121 | 6 |
| Geometric mean of all 28 incremental ones | 272 | 48 | 5 |

d12 reads no appended table, and is a hit. q06, q12, d07, d10, d13, d19 and d23 are computed again. q03 and q10
gain nothing or lose: at this scale their 25,000 to 50,000 state values cost as much as their scans.

## Wrong guesses

- **A state as `VALUES` would be cheap enough.** It lets the ordinary planner merge and finish it. But q03 took
  1,389 ms against 121 ms without the cache, q10 498 against 45, and q05 615 against 476. In a profile, 82% was
  `Domain.union`, which sorted up to 256 strings again for each row. Collecting them first gave 107, 63 and 92 ms.
  About 2 µs per value remain, so a state is now dropped if that exceeds the predicted time of its query. That rule
  dropped none of these three. A plan node that reads batches would remove the cost, and is not built.
- **Distinct counts of new keys always add up.** Not if another `DISTINCT` call adds keys to the state: one basket
  is then in several of its rows. The differential test found that on its first run (11 for 9).

A state can also make a first run slower, because it gives up a limit's threshold and late lookups. So only one small
aggregate gets a state at once, and other queries on their first repetition after a change. That costs them one more
full run: 253 ms against 180 for q08.
