# Computing expressions on a build side

## Problem

q02 fetched two prices and a count of hours for each of 222M rows, to subtract the prices and compare the count with 0. The results
take 17 bits, and the operands 34.

## Options

| Where | Why not, or why |
|---|---|
| A logical rewrite that puts a projection over the scan | Page skipping, key ranges and late lookups all look for a scan as the join's input. |
| A pass over the finished plan | The search would price the wide rows, and refuse a lookup whose string becomes a boolean. |
| **Columns that the join search gives an input** | Chosen. An expression keeps its column in every search, so committed outputs stay usable. |

An input also evaluates the expression on rows without a match, so it must not fail or be volatile. The inputs that an outer join
extends with NULLs are left alone, since `coalesce` and `IS NULL` would change.

## Gain

Not measured alone. q02 sent 253 MB before and 205 MB with this and [streamed lookups](streamed-lookups.md), whose sparse replies
save little there. The widths above are arithmetic from the domains.
