# Runtime filters across the join graph

## Problem

A selective dimension or a small join result can tell a large scan which rows and pages it need not
produce. The test costs CPU for every scanned row, the scan waits for the build, and a filter that crosses
an exchange must reach every worker.

## Design

A filter goes to the scans on its join's probe side, and to the build sides of later joins on the same
key. One that needs no transfer is placed whenever it is expected to drop 30% of the rows. One that every
worker must receive is a choice of the search, which prices its broadcast.

Full predicate transfer, with a forward and a backward pass before any join, was not built. It would read
the key columns of `sales` twice, and the disks already limit the selective queries.

## What it gains alone

`trivet benchmark shapes --variants no_filters` on `dense-40`, keyed, scale factor 30, at `6cf494d`, on 4
machines with 8 vCPUs over a tunneled network. Seconds of one run each; the other four queries have no filter.

| | q03 | q04 | q05 | q06 | q08 | q09 | q10 | q11 |
|---|---|---|---|---|---|---|---|---|
| Default | 1.19 | 1.37 | 2.20 | 0.85 | 1.58 | 2.81 | 0.37 | 7.29 |
| No filters | 1.94 | 2.50 | 2.30 | 1.39 | 1.78 | 3.15 | 1.42 | 11.05 |

The geometric mean over all 12 is 1.35x. The large gains are where a filter skips pages, since a dropped
row that was already read saves no disk time.

## In the estimates

The model first knew page skipping only by the sort column itself. It predicted 2.22 s for q03 in the
random layout, which took 1.05 s, because `lot_id` rises with `sale_date`. It now finds the sampled rows
within a build side's key range and takes the span of their sort keys: keyed q03 is predicted at 1.01 s and
takes 1.19 s.

Rows that a free filter drops are still left out of the row estimates. The search puts a selective
replicated join first in any case, so this changes the predicted CPU time and seldom the order.

## Large filters

Filters were dropped above 2.1M keys on any node, and a global one sent each key in full: 20 bytes for a
text code. The limit now follows memory, and all lanes fill a filter of over a million keys.

| How a global filter travels | Bits a key | Cost |
|---|---|---|
| The keys | 27 to 160 | |
| Each task's part of a Bloom filter | 12 | Needs build rows partitioned by just these keys, or one more exchange; loses the exact bitmap |
| **Sorted gaps of values, or of 36 hash bits** | under 18 | Every worker still inserts every key |

The gaps were measured with 2M keys on 240 tasks; the second option was not built. A task's hashes lie in
its own ranges, so their gaps are as small as those of all hashes together, without the sender knowing the
partitioning. By calculation, 50M keys then take under 0.1 s of a real link.
