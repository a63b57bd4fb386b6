# Hot keys of any type

## Problem

Hot keys came from the loads' frequent-value sketches, which exist only for single columns of a fixed
width. For a string or a composite key the planner saw no skew, and one lane received all rows of the key.

## Options

| Option | Verdict |
|---|---|
| Sketches for strings | Changes the stored statistics, and still misses column combinations and computed keys. |
| Sketches in the exchange at run time, as in Flow-Join | The most general, but both sides must agree on the keys before the build side is sent. |
| Evaluate the key on the table's 1,200-row sample | Chosen. It covers any types, columns and expressions, applies the scan's filter, and needs no new format. It sees keys from about 0.5% of the rows; sketches still serve single integer columns. |

A wrong hot key costs time only, because both sides route by the same list of hashes.

## A benchmark that flattered

The first benchmark made the hot key with a `CASE` on Siltmark's sales. On 240 workers its hot form ran at 0.43 to 1.00
times the even form, because the computed key also misled the row estimates, and the two forms were not planned
alike. It now uses stored keys in tables of its own. The figures are in
[docs/adaptation.md](../docs/adaptation.md#hot-keys).
